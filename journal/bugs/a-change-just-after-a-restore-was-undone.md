# A change that was confirmed just after a restore was undone

Status: fixed.
Cases: `change_after_a_restore_is_undone`

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** The restored log named files that no backup had. A drop that was given while the machines started was confirmed, and 6 s later the dataset went back behind it.

**Cause.** Jobs began at once, but only the first sweep noticed the restore. It took the new version for the restored one.

**Fix.** A new leader looks at the disks before a job first uses a dataset. If they show a restore, the job waits for the sweep. A change also waits while an earlier, whole version is yet to be taken up.

**Test.** `test_a_drop_that_is_given_as_the_restored_machines_start_holds_and_leaves_the_dataset_whole` in `tests/simulation/test_backups_beside_changes.py`.
