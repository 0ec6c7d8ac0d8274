# An erasure was complete while the disk below a late mount had the rows

Status: fixed.
Cases: upkeep-6

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A data disk was mounted over a running machine's directory. After an erasure, all three replaced files were still below the mount point.

**Cause.** `node` copied its files onto the new disk and left the originals, where nothing could reach them again.

**Fix.** It removes the original `files/` through the folder that it still holds open, once the copy and its stamp are durable. The hidden copy of `etcd/` stays: it has no rows, though it has the ledger's lists of that day, and an emptied log with the recorded stamp would be a danger if the mount were gone after a crash.

**Test.** `test_no_file_stays_below_a_disk_that_is_mounted_late` in `tests/cluster/test_operators_steps.py`.

**Cost.** A disk that is mounted by mistake and then wiped takes that machine's copies with it.
