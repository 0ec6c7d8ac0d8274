# Data that was moved off a full disk was refused

Status: fixed.
Cases: `move_off_a_full_disk`

**Found by** independent testing of the fixes to backups and disk records (model-run). e85b66e did not have it.

**How it showed.** A ledger host's disk filled. The operator stopped it, copied its data and mounted the new disk. The machine said that this disk hid the data. With three such hosts the ledger could stay down.

**Cause.** [Stops are counted](an-earlier-copy-passed-for-the-recorded-disk.md) in the folder's stamp. The new stamp needed room, so the stop looked like a crash.

**Fix.** A stop that cannot write a new file overwrites the old one.

**What was weighed.** Lowering the record to the folder's count would serve on any disk. But a copy from before the stop would then pass, and lose confirmed writes in silence. So a read-only disk, or a full one that copies on write, is [like one after a crash](a-move-after-a-crash-is-refused.md).

**Test.** `tests/cluster/test_full_disk_upkeep.py`, which also shows that an earlier copy is still refused.

**Cost.** That one write, of a few hundred bytes, has no atomic rename.
