# A restore brought back riders who were erased after the backup

Status: open. It is fixed for a plain restore on machines that have kept their disks.
Cases: cluster 24

**Found by** a reading of the project's own records (model-run).

**How it showed.** After a restore or `resume --lose-history`, erased riders were back, with only a note. Fits had their rows.

**Cause.** A backup cannot hold what happened after it, and the restore set everything later aside.

**Fix.** The disks already had what was needed: a dataset's saved record, and its notes with the digests of all erased labels. The restore script now copies those into the dataset's folder `undone`. After a rollback of the ledger alone they are still where they were. The leader compares their digests with the dataset's, and submits an erasure of what is lacking. Until that is committed, no new job reads the dataset, `dataset show` says `pending`, and those files are not swept. A failed erasure is tried again.

Only digests are taken, so a mistaken drop is still undone. A mistaken erasure is undone with `UNDO_ERASURES=yes`. If the operator forgets that, the backup is still there.

| Not chosen | Why |
|---|---|
| A receipt of each erasure, outside `nodes/` | It would need its own copies and repair, and know nothing of earlier releases' erasures. |
| Carrying over the later records as records | After a mistaken drop their version is whole, and would be taken up. |

**What no fix can reach.** On new or emptied disks nothing knows of the erasure. So the note stays in `status` until the operator's next erasure, also after the cluster's own. The same holds with the script of `e85b66e`, which copies nothing.

**What is open.** Independent testing of the fix (model-run) brought the riders back on kept disks in three ways. No fix was tried, and only the first has an expected failure.

- All machines stop just after `dataset erase` returns, before its record is saved on the disks.
- The dataset is deleted between the erasure and the restore.
- A backup from before the dataset is restored first, and then the right one. The script reads only the newest `before-restore.*`.

**Cost.** Under a new leader, the first job on a dataset may wait for a listing of the disks, for at most 1 s beside a hung disk.

**Tests.** `tests/simulation/test_undone_erasures.py`, and `tests/cluster/test_dataset_backups.py` with the manual's scripts.
