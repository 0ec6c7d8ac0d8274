# A restore brought back riders who were erased after the backup

Status: fixed.
Cases: cluster 24

**Found by** a reading of the project's own records (model-run), and then independent testing of the first fix and of the operator's tools (model-run).

**How it showed.** After a restore or `resume --lose-history`, erased riders were back, with only a note. Fits had their rows.

**Cause.** A backup cannot hold what happened after it, and the restore set everything later aside.

## The first fix, and how it failed

The script copied a dataset's saved records and notes out of the newest `before-restore.*`, and the leader repeated what they had. A receipt of each erasure was rejected then, as needing its own copies and repair. That was the wrong guess: those files serve other ends, and come and go by other rules. The riders came back on kept disks when:

- all machines stopped just after `dataset erase`, before the record was saved;
- the dataset was deleted between the erasure and the restore;
- a backup from before the dataset was restored first, and then the right one;
- `nodes` was a relative link, which the script broke by moving it.

And a disk that was away during a restore with `UNDO_ERASURES=yes` had the mistaken erasure repeated on its return, which took confirmed rows.

## The fix

**An erasure is confirmed only once the disks have its receipt, and nothing but a later receipt takes that away.** `changes/receipts.py` has the rules.

- The job has it written to two machines or stalls, and the sweep gives one to every machine. Beyond five copies and 64 MB in all, a machine gets an empty stub, so that it still knows of the erasure.
- It has the digests without their salt. So it can outlast `dataset delete`, after which it tells nothing to anyone who lacks a backup.
- The script gathers the receipts in the data directory before it moves anything, and lets go of them only once they lie in a restored dataset's folder.
- The leader submits an erasure of what the dataset lacks, and no job reads it until then. Only digests are taken, so a mistaken drop is still undone.
- `UNDO_ERASURES=yes` begins an era, which the ledger and every later receipt have. Those of earlier eras are void.

## Where no byte can tell

Take two clusters with one backup, of which one later erased a rider. Restored on new disks, they are equal in every byte, so no program can be right about both. Only the operator knows.

The script marks a machine that had no folder of the dataset. A confirmed receipt is on two machines at least, so one new disk hides none. If two are new, empty or away, and one of them is known to be lost, nobody reads the dataset until the operator runs `dataset reopen`. The same holds for a later receipt that cannot be read, or that has the salt of a dataset which was begun again.

**Gaps in that fix,** found by independent testing of datasets (model-run). Each gave erased riders, with exit 0, unless it says otherwise:

| Case | Cause | Fix |
|---|---|---|
| One disk is new, and the others start empty or are forgotten: 9,000 rows for 8,781 | Only marked disks and absent machines counted, and nothing remembered them | The record lists the machines at the restore, and each counts once it has shown a disk from before (`changes/witnesses.py`) |
| `anomalies` and `verify` | Only jobs asked the leader | `find_window` asks too, for up to 15 s |
| Disks were replaced after `dataset delete` | Only the record's own receipt was copied | Those from before a deletion are copied too |
| A nightly erasure, or the first of two lists, ended the wait | Any erasure passed for the operator's word | Only `dataset reopen` is that |
| The local script failed on a mount point, and lost nothing | It moved the folder | It moves the contents |

A machine that has nothing of the dataset but its rows cannot be told from an empty one that the repair has filled. So beside a new disk it makes fits wait, perhaps needlessly. [One gap is left](two-empty-disks-hide-an-erasure.md).

**What the scripts cannot know.** They take a disk that has the dataset's folder for a current one. A machine that was itself put back to a snapshot knows only the erasures up to then. `e85b66e` wrote no receipts, so its erasures get theirs when this release first runs, and its restore script carries none. So the note that the dataset has gone back stays in `status` until the operator's word, also after the cluster's own erasure.

**Cost.** A receipt has 60 bytes or more for each erased label, and is written again at each erasure. At first the leader sent it to every machine: with 512 of them and 400,000 labels that was 37 GB, which the test of a leader at full size caught. Now nodes make and fetch it, and the leader compares only names unless there has been a restore. An erasure waits 1 s longer beside a hung disk. The restore reads its backup once more. A local cluster's copy that is started by itself needs `dataset reopen`.

**Tests.** `tests/simulation/test_undone_erasures.py`, and `tests/cluster/test_dataset_backups.py` with the manual's scripts.

## A later machine's outage raised the doubt

Independent testing of the mends (model-run) restored one of two machines, and started the other empty. Long afterwards a third joined and was killed, and fits stalled with "restored on new disks". Every machine that was away counted as a possible holder of a receipt. Now only those count that were known at the restore. `test_the_outage_of_a_machine_that_joined_after_the_restore_raises_no_doubt` failed before.
