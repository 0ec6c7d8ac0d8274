# A day without dating cells left the period

Status: fixed.
Cases: none

Found by following a lead from the fixes to options and dates (model-run). With `--dated-by` a column that is no mode and is empty for a whole day, that day's rows were fitted, but the period lacked the day.

**Cause.** Such rows are kept where the column chooses none, but only the filled cells gave dates.

**Fix.** A row with an empty cell there is dated by the fitted time that has the same date in most of the rows read with it. If none of those has a date, it is the only fitted column of times, or the only one with hours or weekdays. If that leaves two, the fit is refused and names them.

**What failed.** Taking the first fitted time gave a period of 303 dates beside a mode of days of issue.

**Tests.** `test_a_day_whose_dating_column_is_empty_is_in_the_period` in `tests/cli/test_said_and_stored.py`.
