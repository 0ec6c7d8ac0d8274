# A period or a filter switched off the check for repeats

Status: fixed.
Cases: loader-1, loader-2

Found by independent testing of the loader (model-run). A month's last week was fitted as 55,298 taps for 50,306, and one station of two overlapping exports as 260 for 174. Without the filter both were refused.

**Cause.** Ids were sought only among the kept rows of a file's first piece. And the repeats among the kept rows were divided by all of the file's rows.

**Fix.** Ids are sought among all rows that are read (`repeats/ids.py`). A file is sampled if its repeats could be over 0.1% of its kept rows. The sample counts those exactly, and passes the file if they are not. If filters left few rows, they are sampled again with a larger share.

**Test.** `test_rows_with_ids_are_refused_just_if_kept_ones_repeat` in `tests/tensor/test_any_arrangement.py`.

[Repeats in any arrangement](../repeats-in-any-arrangement.md) has the options and the cost.
