# An earlier copy of the data passed for the recorded disk

Status: fixed.
Cases: a later find; cluster 10

**Found by** independent testing (model-run), with real mounts and a lone ledger host. In the first two cases a finished job left the ledger, and only a worker that ran throughout noticed.

| Story | Cause | Fix |
|---|---|---|
| The data is copied to a new disk while the machine runs, and that disk is mounted later | Only starts were counted, so the copy had the recorded stamp | A stop counts too, and is written through the folder that is held open |
| The cluster file is moved to a disk with the data, the originals stay beneath, and the disk is later not mounted | The record lay beside the cluster file, so the hidden data had its own | Such a record is also kept in the user's folder for state. Both are kept, since a container's home may not last. |
| `node` is tried as root, and then run as the service's user | Root's records could not be read, and passed for none. The nodes' could not be renewed either, and nothing said so. | `node` refuses, and prints the `chown` |

**After a crash.** A copy from a run that ended in a crash still passed, since no stop was counted. We had thought that only frequent stamps could narrow that. But the record can count the stop beforehand: while the machine runs it is one ahead of the folder, and only a real stop makes them equal. The files' form is the same. The cost was that a folder which was moved after a crash needed a start and a stop at its old place, or the operator's word. `test_a_copy_of_a_running_folder_does_not_pass_for_it_after_a_crash` shows it. Two tests of `test_unmounted_ledger.py` begin with such a move, and had to type the command that the refusal prints. That [was a bug of its own](a-move-after-a-crash-is-refused.md), and so was [a stop on a full disk](a-move-off-a-full-disk-was-refused.md).

**Limits.** A machine whose cluster file and home both lie on the data's disk is not refused, since that is the ordinary layout under `/home`.

**Test.** `tests/cluster/test_disk_ids.py`. Its seeded crashes now also hit the stamp of a stop.
