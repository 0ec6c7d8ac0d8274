# An id with marks erases nobody

Status: open.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). `1234 5678 0001`, `700,001.00` and a padded `700,001` erase nobody in a column of integers.

**Cause.** `forms.ungrouped` knows only bare groups of three.

**Fix.** None was attempted, for lack of time.

**Tests.** `test_a_card_in_groups_of_four_is_erased` in `tests/cli/test_said_and_stored.py`.
