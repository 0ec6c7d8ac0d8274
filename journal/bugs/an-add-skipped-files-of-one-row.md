# An add skipped files of one row

Status: fixed.
Cases: datasets-17

**Found by** independent testing of datasets (model-run).

**How it showed.** With `--columns`, seven late taps in files of their own were passed over.

**Cause.** The listing knows no options, so it takes a lone line for a header, and an add left out every file that it listed with no rows.

**Fix.** With `--columns` only a file of no bytes is empty. Without it, a lone line is judged as in a fit. A file of only a header is still not recorded, so it may be filled later.

**Test.** `test_a_lone_row_is_added_if_the_columns_are_named_and_otherwise_refused` in `tests/cli/test_add_verdicts.py`.
