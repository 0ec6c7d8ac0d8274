# `track` called numbered days that overlap in part drift

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run). Days 0 to 6 and 5 to 11 of one pattern had a cosine of 2/7.

**Cause.** Numbers are not known to be days, so those that had gone counted as a change.

**Fix.** Where all the numbers that have gone lie on one side of those that stay, and all new ones on the other, the mode is compared on those that stay. Leaving the mode out would hide all drift among numbered stations whose first had closed while another opened. Now only those two go unseen.

**Test.** `test_numbered_days_that_overlap_in_part_are_no_drift` in `tests/cli/test_open_figures.py`.

**Since then.** [The mode must be named for a time](track-took-fare-codes-for-days.md).
