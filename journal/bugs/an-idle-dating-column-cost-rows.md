# An idle dating column cost rows

Status: fixed.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). Empty cells of a `--dated-by` column that is no mode are refused or cost their rows, even without a period.

**Cause.** `dating.named_among` has the column read for the result's dates.

**Fix.** Unless the column chooses rows, such rows of files are kept. The result's dates come from the filled cells.

**Tests.** `test_a_dating_column_that_chooses_no_rows_costs_none` in `tests/cli/test_said_and_stored.py`.
