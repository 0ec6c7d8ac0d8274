# Dates of eight digits gave no period

Status: fixed.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). With `--dated-by` a column that is no mode and has dates like `20250303`, a result had no period, and `--since` was refused.

**Cause.** `dates_among` looked at the named column as it does at the others, where digits alone may be an id.

**Fix.** The named column is read as `COLUMN:date` would be, if its first cell can be.

**Tests.** `test_a_dating_column_of_eight_digits_gives_a_period` in `tests/cli/test_said_and_stored.py`.
