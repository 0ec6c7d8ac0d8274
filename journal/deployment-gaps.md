# Gaps between the manual and a first deployment

Model-run tests that followed the manual on `fe49e0b7` met these.

**A new volume that is a folder.** A pod whose data claim was replaced stayed out of the ledger if claims are folders of one disk, as `local-path` makes them. The folder's path within its file system had changed, which is also how [a disk that is not mounted](disk-ids.md) shows.

| Option | |
|---|---|
| Document the command that gives the old volume up | Needs a shell in a pod that may not start, for the usual way to replace a volume |
| Any new volume at the same mount point is a replacement | Wrong where the host's disk is unmounted beneath a container's volume: the node would run on the bare folder, and the hidden data would escape erasures. |
| **A volume whose folder lies beside the old one is a replacement** | An unmounted disk makes the path longer by its mount point, so the two cannot be confused. |

**etcd's releases.** `node` took everything from 3.5.8 on. By etcd's source, 3.6 before 3.6.6 can panic after members were replaced, and 3.7 lists keys from memory, where our checks for damage rely on a read of the disk. A table of series and first safe patches now replaces the open range. 3.6 has still not been run.

**Which cluster.** With `ELASTIC_CP_CLUSTER` set, a fit of files starts a local cluster, and a missing file was blamed on "any machine of the cluster". Following the variable would have changed released scripts: they would upload their riders to a shared cluster, and `--nodes` would be refused. So the rule stays, every fit says which cluster it uses, and the error says that only this machine was searched.

**One machine.** Its nodes were all `up`, and the first add then waited for a second machine. `status` now says so first.

**The image** had no working folder that its user could write, and no Delta or Iceberg. The pod lacked the seccomp profile of Kubernetes' `restricted` standard. These were mended by reading; no container engine was at hand.

## Cases that the manual leaves out

- A pod's new data volume may be another disk, or another folder beside the old one, as the `local-path` provisioner makes them.
