# Small faults of restores, scripts and later input

**Found** by model-run tests of 94699a4e, and K4 in the project's records.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| operator-5 | After a restore, the note named a version that the dataset had not gone back to. | The repeat of an erasure moves `restored_in`. | The record keeps how far. Two tests had expected the wrong number, and now expect the backup's. | `test_the_note_names_the_backups_version_after_an_erasure_was_repeated` |
| operator-7 | After the way back from an upgrade, the earlier release ran no job. | The restore carries receipts across, and they had the newest format. | Receipts are written in format 4, since their content has not changed. | `test_a_receipt_keeps_the_format_that_earlier_releases_read` |
| operator-6 | `fit.sbatch` failed if one of its first three machines did not start. | A ledger is founded only when all its hosts answer. | The ledger is on the machine that runs the script, whose loss ends the job anyway. | Only the case, since Slurm is not in the tests |
| K4 | The backup of an empty new disk replaced a good one. | The script could not tell. | It refuses to replace an archive that has another disk's id. | `test_a_disk_that_was_swapped_for_an_empty_one_replaces_no_backup` |
| | `score --closed` ignored a list from a pipe. | Its second fit read the list again. | It is read once. | `test_a_score_that_needs_a_second_fit_reads_its_lists_once` |
| | A Delta table with absolute paths was refused. | The table's folder was put before each. | Only before relative ones. | `test_a_shallow_clone_names_its_files_by_whole_addresses` |
