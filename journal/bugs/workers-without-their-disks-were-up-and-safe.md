# Workers without their disks were `up` and `safe to stop`

Status: fixed. [Disk ids](../disk-ids.md) now tell that a disk is missing, and `no-disk` is gone.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run), with real mounts.

**How it showed.** Both holders of a job started without their data disks. `status` showed them as `up`, named no disk, and advised deleting the job. A drained one was `safe to stop`, so the manual's replacement would have discarded the only copies.

**Cause.** Only a node's writes knew that its disk was missing. To the leader its empty folder looked like a wiped one.

**Fix.** The node's `Member` has the mount point. `status` names it, keeps the node `catching up`, and advises mounting in place of deleting.
A drain treats the node as one that did not answer, so it is safe only once other machines have every file. To keep it in the way for good would have stopped the replacement of a machine whose disk has died.

**Test.** `a_node_without_its_disk_is_not_up_and_is_safe_only_if_others_have_the_files` in `tests/cluster/test_missing_room_and_disks.py`.

**Cost.** A field in the roster and on the wire. After `touch no-disk`, the node is `up` only once its machine has restarted.
