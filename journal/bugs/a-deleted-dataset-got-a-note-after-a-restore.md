# After a restore, each deleted dataset had a note that never ended

Status: fixed.
Cases: `notes_after_restore_never_end`

**Found by** independent testing of the fixes to backups and disk records (model-run). e85b66e did not have it.

**How it showed.** `status` said "the restored backup has no dataset trial" of one that was deleted before the backup.

**Cause.** A deleted dataset keeps its record, and a restore marked every record. The note was meant for a dataset that the restore itself empties.

**Fix.** Neither a restore nor `cluster resume` marks a deleted dataset.

**Test.** `test_a_dataset_that_was_deleted_before_the_backup_gets_no_note`.

**Cost.** None.
