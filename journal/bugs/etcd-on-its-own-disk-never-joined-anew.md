# A host whose `etcd/` was a mount point never joined the ledger anew

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** After `resume`, the other hosts repeated `Device or resource busy`, and the ledger had one member for good.

**Cause.** A log was set aside by renaming the folder. A mount point cannot be renamed. A link could, and the new log then silently went to the data directory's disk.

**Fix.** In both cases the log moves to `etcd/old/` on the same disk. A mount point is known by the rename's error, since a bind mount can have its parent's device.

**Test.** `tests/cluster/test_ledger_seats.py`: `a_log_on_a_disk_of_its_own...`.
