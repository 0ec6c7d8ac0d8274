# Eight digit dates give no period

Status: open.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). Such a column with dates like `20250303` gives no period.

**Cause.** By reading: `dates_among` does not take it for dates.

**Fix.** None was attempted, for lack of time.

**Tests.** `test_a_dating_column_of_eight_digits_gives_a_period` in `tests/cli/test_said_and_stored.py`.
