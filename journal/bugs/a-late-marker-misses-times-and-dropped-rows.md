# A late marker misses times and dropped rows

Status: open.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). A later add takes a `--missing` that names stored times (5,294 taps for 5,094), or that would have kept dropped `NA` rows (5,131 for 5,494). A fit's new marker likewise passes after such rows were dropped.

**Cause.** Neither the times' spelling nor the dropped rows are stored.

**Fix.** None was attempted, for lack of time.

**Tests.** `test_a_late_marker_of_times_or_dropped_rows_is_refused` in `tests/cli/test_said_and_stored.py`.
