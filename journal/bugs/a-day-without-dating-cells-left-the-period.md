# A day without dating cells left the period

Status: fixed.
Cases: none

Found by following a lead from the fixes to options and dates (model-run). With `--dated-by` a column that is no mode and is empty for a whole day, that day's rows were fitted, but the period lacked the day.

**Cause.** Such rows are kept where the column chooses none, but only the filled cells gave dates.

**Fix.** A row with an empty cell there is dated by the fitted time that has the same date in most of the rows read with it. If none of those has a date, it is the only fitted column of times, or the only one with hours. If that leaves two, the fit is refused and names them.

**What failed.** Taking the first fitted time gave a period of 303 dates beside a mode of days of issue. Preferring a column with weekdays gave 196 for 7 beside `issued:weekday`, as independent testing of datasets (model-run) found.

**Tests.** `test_a_day_whose_dating_column_is_empty_is_in_the_period` in `tests/cli/test_said_and_stored.py`, and `test_weekdays_of_issue_do_not_date_a_file_without_dating_cells` in `tests/cli/test_second_dates.py`.
