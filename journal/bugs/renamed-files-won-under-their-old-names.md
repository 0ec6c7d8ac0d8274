# Renamed files went on winning under their old names

Status: fixed.
Cases: datasets-13a, datasets-13b

**Found by** independent testing of datasets (model-run).

**How it showed.** 100 corrections were lost after `day-9.csv` got an ISO name, and when a day was exported again as `DATE-corrected.csv`.

**Cause.** A renamed file counted as new, and its old path stayed in the order. A stored file that had vanished was looked for only if it was in another folder.

**Fix.** A file is known by its bytes, and sorts by its present path. One that is neither named nor found supersedes no new file unasked. See [the order of files](../the-order-of-a-datasets-files.md).

**Test.** `test_renamed_files_sort_by_their_new_names` and `test_a_file_that_has_vanished_supersedes_no_new_one_unasked` in `tests/cli/test_dataset_order.py`.

**Cost.** A late file that shares keys with a later one, which was deleted or which the nodes cannot see, now needs that file beside it or `--allow-overlap`.
