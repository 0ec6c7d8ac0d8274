# Nodes saved versions under a bare mount point, and the disks then hid both copies

Status: fixed. [Disk ids](../disk-ids.md) have replaced the fix below.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run). b34adea has it too.

**How it showed.** Workers started before the data disks that `/etc/fstab` names, and a job converged. Once the disks were mounted, no copy of its result could be reached.

**Cause.** Only a ledger member asked whether its folder lacked its disk.

**Fix.** The machine asks the same for each node. Such a node works, but refuses every file, as on a failed disk, with a reason that names the mount point. So copies go elsewhere, or the job stalls until the disk is there.
`no-disk` ends that at once.

**The first fix spared nodes that had a `files/` folder there,** since their data might always have lain there. Further independent testing (model-run) lost both copies in three ways: b34adea had once started before the mount,
the data had been copied to a new disk, or the mount point did not exist yet. A point that `/etc/fstab` names now counts whatever lies under it. Such nodes still serve the files that they find.
Sparing only folders that hold a job would miss moved data, and would stop other sites at some later start. The test that demanded the sparing now holds only for a disk that `/etc/fstab` no longer names.

**Not taken.** Starting no nodes: a machine whose disk has failed would then do no work.

**Test.** `tests/cluster/test_unmounted_ledger.py`: `a_node_saves_nothing_under_a_bare_mount_point_until_its_disk_is_given_up`, and those after it.

**Cost.** A machine under a stale line of `/etc/fstab` saves nothing until the line is removed or the disk given up. A disk that `/etc/fstab` does not name is not missed, except on a ledger host that has noted it.
