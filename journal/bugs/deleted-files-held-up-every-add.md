# Deleted files of dropped days held up every add

Status: fixed.
Cases: the first lead of the datasets' test

**Found by** independent testing of datasets (model-run).

**How it showed.** With a key and the folders `bus/` and `rail/`, every night's add was refused once the files of dropped days were deleted.

**Cause.** Each new file of `bus/` sorts before the old ones of `rail/`, whose dropped rows might supersede its keys.

**Fix.** A file that is missing from a listed folder is in no fit of that folder, and was added earlier besides. So it holds up only a late file of its own series of folders.

**Test.** `test_deleted_files_of_dropped_days_hold_up_no_other_folders_files` in `tests/cli/test_dataset_order.py`.
