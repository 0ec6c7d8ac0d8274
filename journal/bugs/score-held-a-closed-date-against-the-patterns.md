# `score` held a closed date against the patterns

Status: fixed.
Cases: none

**Found by** independent testing of the analysts' figures (model-run).

**How it showed.** `score --closed` gave 0.353 where an ordinary week gave 0.388.

**Cause.** The fixed hours of the week still expected the closed day's taps.

**Fix.** Each weekday's rows are scaled to the part of its dates that was open. Where the rows show other dates than the options foretold, the job runs once more, and a stream is refused.

**Later.** [Log links and private dates](score-under-a-log-link-expects-closed-dates.md).

**Test.** `tests/cli/test_closed_rows.py`.
