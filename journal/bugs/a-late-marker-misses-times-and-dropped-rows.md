# A late marker missed times and dropped rows

Status: fixed.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). A later add took a `--missing` that names stored times (5,294 taps for 5,094), or that would have kept dropped `NA` rows (5,131 for 5,494). A fit's new marker likewise passed after such rows were dropped.

**Cause.** Neither the times' spelling nor the dropped rows are stored.

**Fix.** A new marker is read as the dataset would read a time, a date or a clock, and the stored rows and keys are searched for that time. This replaces the pattern by which a fit guessed that a marker was a time. An add notes each marker for which it dropped a row, and a later `--missing` must keep those. The refusal has the list to type.

**Tests.** `test_a_late_marker_of_times_or_dropped_rows_is_refused` and the next two in `tests/cli/test_said_and_stored.py`.

**Cost.** A marker is also refused if its time is stored from another spelling. An earlier release noted no markers, so on its datasets with `--drop-incomplete` a new `--missing` must keep all the former ones.
