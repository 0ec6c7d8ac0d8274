# `strip` copied the pattern of one rider

Status: fixed. Cases: answers-2a, answers-2b, answers-2c.

**Found by** independent testing of an analyst's quarter (model-run). The copy had a rider's stations and hours after that rider was erased, after `export --omit-mode card`, and after `--fix` on a later week.

**Cause.** A component was judged by the rows at hand, and missing evidence counted as a crowd.

**Fix.** It is judged by the rows that made it, and missing evidence counts as a handful.

- `erase` records the spread before it removes a row.
- Without the heavy labels, a component needs the spread of 36 equal riders, which nine with half of it cannot reach.
- A warm start records its verdicts. They hold while modes are fixed or the fit has not converged, so also through a chain of fixed weeks.
- The exception for fits of at most 20 riders is gone. Without a likelier mode, the longest private one counts as riders.
- A warm result in format 1 or 2 never says whether its earlier dates were private, so `previous/` is not copied.

**Tests.** tests/cli/test_rare_labels.py. The script of answers-2a reads a station of that one rider from the copy, which [now withholds it](a-modes-name-showed-riders-own-labels.md). With `--public station` added, it shows the bug at e85b66e and is right now.

**Cost.** Small fits, and those whose only private mode is short, need `--all-components` or `--public`.
