# After a restore, an erasure overlooked files that the ledger did not know

Status: fixed.
Cases: `stray_dataset_outlives_erasure`

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A dataset began during a backup, after the ledger hosts' turn. It was added again after the restore, and a rider was erased. `dataset show` said `complete` and listed nothing, while the first dataset's files had the rider.

**Cause.** Only jobs with a record were counted among the places that may hold a label.

**Fix.** `jobs_before_erasure` also lists every job and dataset of which only files are left, and `delete` removes them. They are not removed unasked, since a later backup or another cluster may own them. Nothing tells whose rows they have, so every dataset with an erasure lists them all.

**Test.** `test_an_erasure_lists_the_files_that_the_ledger_does_not_know` in `tests/simulation/test_undone_erasures.py`.
