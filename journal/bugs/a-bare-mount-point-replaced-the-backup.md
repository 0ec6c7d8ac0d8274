# Old data under a bare mount point could replace the good backup

Status: fixed.
Cases: promises A25, cluster 12

**Found by** a reading of the promises against those of 6a687fa (model-run).

**Cause.** When [disks got ids](../disk-ids.md), the product stopped reading `/etc/fstab`, and the backup script lost its own look at it too. It then knew a bare mount point only by a file that `node` leaves there, so not before `node` had started.

**Fix.** The script does both. It fails below any point that `/etc/fstab` names, without `noauto`, and that is not mounted. The reason for dropping `/etc/fstab` from `node` does not hold here: a stale line stops only a backup, with a message that names it.

**Test.** `test_earlier_files_under_a_point_that_fstab_names_replace_no_backup` is back from 6a687fa, less its last step, since the file `no-disk` no longer exists.

**Cost.** A stale line of `/etc/fstab` above the data directory must be removed or marked `noauto`.
