# Under a log link, `score` holds a closed date against the patterns

Status: open.
Cases: none

**Found by** reading the fix for other losses (model-run).

**Cause.** No scaling of the fixed rows takes a day out of such a model, so [the fix for other losses](score-held-a-closed-date-against-the-patterns.md) does not apply.

**Not tried.** Closed dates could join the job's list of outages.

**Test.** An expected failure in `tests/cli/test_closed_rows.py`.
