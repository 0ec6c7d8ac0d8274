# A day without dating cells left the period

Status: fixed.
Cases: none

Found by following a lead from the fixes to options and dates (model-run). With `--dated-by` a column that is no mode and is empty for a whole day, that day's rows were fitted, but the period lacked the day.

**Cause.** Such rows are kept where the column chooses none, but only the filled cells gave dates.

**Fix.** A row with an empty cell there is dated by its fitted time.

**Tests.** `test_a_day_whose_dating_column_is_empty_is_in_the_period` in `tests/cli/test_said_and_stored.py`.
