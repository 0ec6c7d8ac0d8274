# An add's filter made dates count as missing

Status: fixed.
Cases: the third lead of the datasets' test

**Found by** independent testing of datasets (model-run).

**How it showed.** After an add with `--where time:weekday=mon..fri`, a fit with `--since` asked for `--closed`. A fit of the files did not.

**Cause.** A fit of files sees the rows that its filter leaves out, and a fit of a dataset does not.

**Fix.** The dates that a filter leaves out by their date join the dataset's closed ones.
A date that a filter of labels happens to empty, as school fares on a Sunday, is kept as `emptied` until it is dropped or gets rows. Every window reports it as seen, so it counts as a day without rows, as in a fit of the files. Calling it closed would have taken it out of the period's days.
Adds by e85b66e noted neither, so their dates still need `--closed`.

**Test.** `test_dates_that_the_adds_filter_leaves_out_are_not_missing` in `tests/cli/test_add_verdicts.py`.
