# An outage read as another unit

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for [dollars beside cents](a-baseline-in-dollars-passed-beside-cents.md). After a declared outage of most of a week, the `--baseline` that `anomalies` needed was refused as 17.4 times too large.

**Cause.** Only the observed totals were compared, and they also fall with the number of rows.

**Fix.** A row's mean amount must be ten times apart too, and the totals include what was filled in. The mean alone would refuse a feed whose rows are sums.

**Test.** `test_a_week_with_a_long_outage_is_in_the_same_unit` in `tests/cli/test_ordinary_figures.py`.
