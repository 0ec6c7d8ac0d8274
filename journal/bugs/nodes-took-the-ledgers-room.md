# Files and spills filled the ledger hosts' disks, and stopped the cluster

Status: fixed.
Cases: two later finds

**Found by** independent testing of the operator's tools, and of running fits (both model-run).

**How it showed.** Nightly adds, or one job's spills, filled three machines' disks together. All members of etcd ended. `drop`, `delete` and `cancel` would have made room, but need the ledger.

**Cause.** The manual told the operator to keep 200 MB free, and the nodes wrote to the last byte.

**Fix.** A node on the same file system as its machine's ledger member takes the disk for full while 200 MB are left. That holds for files and for spills, and for the room that it reports. It looks before each part of a file, since many nodes write at once.

**What was weighed.** A file of ballast, as the SQLite ledger has, helps only after etcd has ended, and the nodes would take its room again. The reserve does not stop other programs, or a ledger that itself grows by more than it. A stalled job still keeps its spills until it is cancelled.

**Test.** `tests/cluster/test_ledgers_room.py`.

**Cost.** 200 MB on each ledger host, and there one `statvfs` for each write. Not timed.
