# A copy of a running local cluster joined the original

Status: fixed. Cases: operator-5a, operator-5b.

Found by independent testing of the operator's tools (model-run). The copy's nodes followed the lease in their ledger to the original's leader. A backup deleted its own files, or the original stored a job in the copy.

**Cause.** The copy had the same secret, and live addresses.

**Fix.** A local cluster's key is derived from the secret and from the device and inode of its ledger. Only those who share the ledger can talk. A moved or restored cluster starts as before, and the dashboard's token still comes from the secret.

**Not taken.** A new secret at `cluster up` would leave a client of the unstarted copy talking to the original. The folder's path is the same for a backup that is put where a running cluster was.

**Test.** `tests/cluster/test_backups.py`: `a_copy_of_a_local_cluster...`.

**The fix was short.** A second independent tester (model-run) moved a running cluster's folder aside and put a backup at its path. Within two minutes a job's 26 files were gone.
The key parts only the network: the old nodes kept their ledger open, but reached files by path, and swept the backup for a job that they knew as deleted.
A node now keeps its folder open, and before each use of its disk checks that the path has not come to lead to another. `tests/cluster/test_disk.py`: `a_backup_that_is_put...` fails without this.
Following the moved folder was not built, since SQLite's log and uploads are reached by path too. Copying a backup *into* a running cluster's folder is not seen by this check.

**Cost.** Two `stat` calls for each use of the disk, not timed. A client must connect again after the folder has been replaced by a copy.

**Copying into a running cluster** was tried later, once with `cp -a` and once with `--remove-destination`. The restored job kept its 16 files for the 20 s that we waited, and exported. The copy overwrites the nodes' locks, which [hid them from `cluster down`](down-left-nodes-whose-locks-were-overwritten.md). Overwriting an open SQLite file can damage it at any moment, so the manual says never to do this.
