# Three ways past the wait that follows a restore

**Found** by model-run testers: the first on real machines' programs, the others by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A dataset began after the backup, and a rider was erased. After the restore the timer began it again, and published the rider. | The wait is a mark on the datasets that the ledger has. The scripts left the other receipts where nothing reads them. | They put those on the nodes. While a dataset that the ledger does not know has receipts, no dataset begins. The refusal says to delete it, add the files and repeat the erasures. |
| A fit that had loaded before the backup went on, and exported a rider who had been erased since. | Only jobs without a layout waited. | Every job that reads the dataset does. A repeated erasure lists it, so the operator can delete it. |
| A restore that was interrupted had no marks. | The scripts made them after the files. | They make them first. The local script now also runs if the cluster's folder is lost or empty. |

**Rejected.** The lost dataset's erasures cannot be repeated by the cluster, since its salt was only in the ledger. Keeping the salt beside the receipts would let anyone with a disk try out labels.

**What stays.** The leader learns of such a dataset from the nodes' first sweep, so an add in the cluster's first seconds may pass. A new disk has no receipts.

A new tester then showed the case that I had left: a name that was deleted at the backup, or whose first add had been refused, keeps its folder, which the ledger knows. Its first add is now refused, until it says `--yes`, if the folder has receipts of a later version and another salt. The `--yes` of a refresh does not count, since that would fit at once.

**Cost.** After a change of leader, a dataset's running fits wait for the same glance at the disks as new ones. That was not timed.

**Tests.** `began_after_the_backup` and `interrupted_restore` in `tests/cluster/test_dataset_backups.py`, and `had_loaded_before_the_backup` in `tests/simulation/test_turns.py`.

## Two smaller finds of the same test

- One run of `weekly-fit` as root left a lock that the service could not open. The lock is now writable for all. Locking the folder in its place may fail on NFS. `tests/cli/test_weekly_reruns.py` checks the mode.
- `cluster forget` took a dataset's files, which some kept fit had read, for input that only that machine had. They no longer count. See the last test of `tests/simulation/test_forgetting.py`.

## A restore of an earlier release's backup never started

`tests/upgrade/test_datasets.py` found this in a fix of this round. A restored node marked the tokens before it ran, but nothing can be written until a node of this release leads. With an earlier release's ledger it now does both side by side. A gateway that stayed up can then serve the backup's tokens for the moment between the two.
