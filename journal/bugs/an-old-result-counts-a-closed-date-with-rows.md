# An earlier release's result counts a closed date with rows as a day

Status: open.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it shows.** e85b66e fitted a fortnight whose closed Wednesday had 40% of its taps. `expected --per-week` gives Wednesdays about 30% too few, with no note.

**Cause.** That release recorded no strays, so its result does not tell such a date from one that had full service. Fitting the period again mends it.

**Not tried.** `--per-week` could refuse such a result where its `closed` and `dates` meet.

**Test.** An expected failure in `tests/cli/test_closed_rows.py`, on a result edited to that state.
