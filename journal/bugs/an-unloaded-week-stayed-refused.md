# An unloaded week stayed refused when its rows were back

Status: fixed.
Cases: datasets-9a, datasets-9b, review-12; model 40 in part

**Found by** independent testing of datasets (model-run), and a design review (model-run).

**How it showed.** After the manual's steps all rows were back, and fits were refused. A new export did not help, nor did a file that had been compressed since.

**Cause.** The week waited for every file between the first and the last that had a row of it, and only for their very bytes.

**Fix.** The notes have each file's weeks. A compressed file is known by its unpacked bytes. If none of the awaited files has been read, the week is also back once each day has as many rows as it had.

**Test.** `test_an_unloaded_week_is_back_with_its_rows` in `tests/cli/test_dataset_order.py`. `test_a_file_that_is_compressed_after_its_add_does_not_count_twice` expected a refusal. It now expects the file to be skipped, and another format to be refused.

**Limit.** The weeks of files that the previous release added are unknown, so a week still waits for all of those between its first and its last.
