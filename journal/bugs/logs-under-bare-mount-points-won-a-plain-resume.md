# Logs under bare mount points won a plain `resume`, and jobs were lost

Status: fixed. [Disk ids](../disk-ids.md) have replaced the fix below, and end what it left.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run), with real mounts.

**How it showed.** In two ways. Each of three ledger hosts once started before its disk, and later all did. Or all restarted in turn without their disks, a job ran, and the disks were mounted.
Both times `status` advised `resume` without a flag, and `jobs` was then empty.

**Cause.** A host that knew of its missing disk joined the others from the bare folder. It then had two logs, of which the mount showed one, and either passed for its only log.

**Fix.** Such a host does not join. It still answers, so the others start and serve without it, and `status` has a note with the mount point. `resume` does not wait for it.

| Option | |
|---|---|
| Join while most voters are on their disks | Hidden logs would still gather, one host at a time. |
| Join, but let such a log be no witness | The whole ledger could still move under the mount points, where the disks hide it. |
| **Stay out** | Chosen. It adds no rule to the choice among logs. |

b34adea has left such logs too. So does moving the data to a new disk. One is not used if `/etc/fstab` names that mount point. The member then waits in an empty folder, `etcd/waiting/`.

At first the host's note of a disk was needed too, so that a ledger which has always lain under a stale line would go on. Further independent testing (model-run) showed that the manual's unit cannot write that note:
three hosts served their old logs, and a converged job was gone. The two cases have the same bytes, so the operator now decides, with `no-disk` or by removing the line.
The test of such a ledger used to demand that it go on unasked. It now demands the wait, and that the printed remedy keeps its contents.

**A regression,** found by the same testing. The stored finding was obeyed for good, so a host never joined from a new disk to which its bare folder had been copied.
It is now dropped at a start where the folder lacks no disk. Test: `a_host_joins_from_a_new_disk_to_which_the_bare_folder_was_copied`.

**What is left.** An earlier hidden log where `/etc/fstab` does not name the disk, or beside a forgotten `no-disk`. Its files are those of a ledger that has always lain there, or was moved or restored there, and those must go on.
With such logs on most hosts, and their disks missing together, the loss remains.

**Test.** `tests/cluster/test_unmounted_ledger.py`: `a_host_without_its_disk_joins_only_once_the_disk_is_given_up`, `hosts_without_their_disks_stay_out_of_a_resumption`.
`a_log_that_a_disk_has_hidden_is_not_served_again` has the rest as an expected failure.

**Cost.** Until its disk is mounted or given up, the ledger has one member less, and two such hosts of three stop it. A ledger under a stale line of `/etc/fstab` waits after the upgrade.
