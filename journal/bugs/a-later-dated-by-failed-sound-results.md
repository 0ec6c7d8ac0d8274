# A later --dated-by made sound results fail

Status: fixed.
Cases: none

Found by independent testing of the fix (model-run). `verify` refused results of `e85b66e` on a dataset with several columns of dates. After `dataset add --dated-by time` it failed those by `service_date`, though no row had changed. New results failed too.

**Cause.** Only files exempted earlier readers from the question. And a result without `--dated-by` was completed with the dataset's later one.

**Fix.** Datasets exempt them too. A result's own rows are read by the column of the mode that gave its dates. Later input still goes by the dataset's word.
A result without a mode of dates records no column, so it goes by the dataset's days, and fails if those were rewritten by another column.

**Tests.** `tests/cli/test_words_of_datasets.py`, for a new result. The release's results were checked by a script on both programs.

**Cost.** None.
