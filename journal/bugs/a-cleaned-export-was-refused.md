# A cleaned export was refused for lack of a filter's column

Status: fixed.
Cases: erasures-8 with files

**Found by** independent testing of [the fix to inherited options](options-forgot-where-they-came-from.md) (model-run).

**How it showed.** A dataset's filters hold for later files, so those need the filters' columns. A warm start could say `--where ''`, but `assign`, `expected` and `anomalies` could not. e85b66e read such files, since it forgot the filters.

**Fix.** The bytes do not tell a file that was cleaned from one that merely lacks the column. So those commands take `--where` as a warm start does, and the refusal advises `--where ''`.
`verify` goes on without the dataset's filters unasked, since its comparison shows whether that was right.

**Test.** `test_a_cleaned_export_needs_no_column_of_the_datasets_filter`. As an expected failure it wanted `assign` to go on unasked, which would be a guess. It now follows the advice.
