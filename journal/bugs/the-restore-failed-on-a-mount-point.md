# The manual's restore failed where `etcd/` was a mount point

Status: fixed.
Cases: a later find

**Found by** independent testing of the ledger's fixes (model-run), with the steps as printed.

**Cause.** The steps move `etcd` and `nodes` aside, and a mount point cannot be moved. Nothing was lost, but nothing was restored.

**Fix.** A mount point's contents go to a `before-restore.*` inside it, which needs no room on another disk. Backups leave those folders out.

**Test.** `tests/cluster/test_backups.py`: `a_restore_leaves_a_mount_point_in_place...`.
