# Nodes saved versions under a bare mount point, and the disks then hid both copies

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run). b34adea has it too.

**How it showed.** Workers started before the data disks that `/etc/fstab` names, and a job converged. Once the disks were mounted, no copy of its result could be reached.

**Cause.** Only a ledger member asked whether its folder lacked its disk.

**Fix.** The machine asks the same for each node. Such a node works, but refuses every file, as on a failed disk, with a reason that names the mount point. So copies go elsewhere, or the job stalls until the disk is there.
`no-disk` ends that at once. Nodes that have already run under that mount point with a `files/` folder go on saving, since their data may always have lain there. A node that refuses makes no such folder.

**Not taken.** Starting no nodes: a machine whose disk has failed would then do no work.

**Test.** `tests/cluster/test_unmounted_ledger.py`: `a_node_saves_nothing_under_a_bare_mount_point_until_its_disk_is_given_up`, and the two after it.

**Cost.** A new machine under a stale line of `/etc/fstab` saves nothing until the line is removed or the disk given up. A disk that `/etc/fstab` does not name is not missed, except on a ledger host that has noted it.
