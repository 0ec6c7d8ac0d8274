# A backup of a bare mount point replaced the good one

Status: fixed. The script now asks for the mark that `node` leaves in a [refused folder](../disk-ids.md), and no longer reads `/etc/fstab`.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run), with real mounts. b34adea has no steps for a backup.

**How it showed.** Machines started without their data disks, and the manual's backup ran. It ended with 0, and 178 KB became 844 bytes. After a restore no host had the ledger's log.

**Cause.** `node` makes `nodes/0/` and `etcd/standing.json` under the bare mount point, and the script asked only whether `nodes` and `etcd` exist.

**Fix.** It fails if a node's folder has no `files/`, if `etcd` has no `member`, or if the member last waited in `etcd/waiting/`. Those are the marks that `node` leaves when it knows that the disk is missing. An empty `nodes` or `etcd` fails too.

| Not taken | Why |
|---|---|
| Keep the previous backup too | The second night loses that. |
| Refuse a backup with fewer files than the last | The weekly script deletes its job, so an empty cluster is ordinary. |

We first left `/etc/fstab` out of the script, so as not to repeat the product's rules in shell. A test of the fix (model-run) then had old `files/` under the bare point, as after a move to another disk, and the backup was replaced.
The script now also asks `findmnt` about each folder above the data (`test_earlier_files_under_a_point_that_fstab_names_replace_no_backup`).

**Test.** `tests/cluster/test_backups.py`: `what_lies_under_a_bare_mount_point_replaces_no_backup` and the one after it run the script as printed.

**Cost and limits.** A ledger host that has yet to join cannot be backed up. A worker on a new disk, or under a mount point that nothing names, looks like a sound one. So the manual says to keep several days' backups.
