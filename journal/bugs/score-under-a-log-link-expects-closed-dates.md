# Under a log link, or with private dates, `score` held a closed date against the patterns

Status: fixed.
Cases: none

**Found by** reading the fix for other losses (model-run).

**How it showed.** Under `poisson-log`, a week with a closed Friday scored 0.671, and an ordinary one 0.992.

**Cause.** There were two. No scaling of the fixed rows takes a day out of such a model, so [the fix for other losses](score-held-a-closed-date-against-the-patterns.md) did not apply.
With that mended the score was still 0.673, and `poisson` gave 0.674 too. A mode `time:weekday` keeps its dates private. So the scoring job's own result hid them, and a second pass took every date for open.

**Fix.** Under a log link the job weighs each label of the days by its open part, on top of any outages (`Spec.open_parts`). The scoring job's result, which nobody sees, keeps its dates. A weekday that the result had closed throughout counts as a new label; under a log link the next week had scored -0.56.
The closed week now scores 0.992, also beside an outage, and 0.991 with 40% of that Friday's rows.

**Not taken.** Adding the dates to the list of outages would drop their rows, and would ignore the result's own closed dates.

**Left.** A stripped copy whose dates are private does not tell its own closed dates, so `score` takes its weekdays as they are.

**Test.** `tests/cli/test_closed_rows.py`.
