# Following the report's advice of `--value-is count` ended the comparison

Status: fixed before it was released.
Cases: none

**Found by** independent testing of the fixes to figures (model-run).

**How it showed.** After a fit with `--value taps`, a warm start with `--value-is count` read "read differently, by --value".

**Cause.** A value that counts was known as "count", and another by its column.

**Fix.** Two values are alike if both are counts or if their columns have one name. The later fit's word also sets the noise of dividing the counts among the patterns.

**Test.** `test_saying_that_the_same_column_counts_keeps_the_comparison` in `tests/cli/test_like_periods.py`.
