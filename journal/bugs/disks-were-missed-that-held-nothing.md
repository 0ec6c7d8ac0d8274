# Machines waited for disks that could hold none of their data

Status: fixed.
Cases: later finds

**Found by** independent testing of the operator's tools, and of the fixes to mounts (both model-run). `b34adea` went on in each case.

| How it showed | Cause | Fix |
|---|---|---|
| The data disk was at `/mnt/data`, and `fstab` had a cloud image's line for `/mnt`, without a device. No ledger was founded, nodes saved nothing, and input on that disk stalled | Any bare mount point above a folder counted | One counts only if no other disk is mounted between it and the folder. For input, that disk must have been there before and after the listing |
| A replacement ledger host with only a root disk never joined | It inherited its predecessor's note of mounts, which was kept by host name | The note is kept by `/etc/machine-id` too. A lone host's is not, since its replacement has nothing to join and must not found a ledger unasked |

**Not taken.** Letting a host join whenever only the note names the disk: logs would again gather under mount points that `fstab` lacks, such as those of ZFS.

**Tests.** `a_disk_that_is_mounted_below_a_bare_mount_point...` and `a_replacement_that_can_join...` in `tests/cluster/test_unmounted_ledger.py`, and `input_on_a_disk_below...` in `test_mount_points.py`. The testers' scripts pass on real machines, the replacement's with an id of its own.

**Cost.** A replacement that is cloned with its predecessor's id still needs `no-disk`, as `status` says. A host whose system was installed anew knows its disk from `fstab` alone.

**The fix let a folder that is bound onto itself pass for another disk.** A test of it (model-run) made such a bind under a bare mount point, as systemd's `ReadWritePaths` does, and a lone host founded a second ledger.
A mount that shows just what lay there anyway no longer counts, for the ledger or for input. Test: `test_a_folder_that_is_bound_onto_itself_hides_no_missing_disk`.

**For the input, this fix and its tests have been replaced** by [declared folders](../declared-folders.md).
