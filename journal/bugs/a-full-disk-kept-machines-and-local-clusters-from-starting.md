# A full disk kept a new machine from starting, and a local cluster from deleting

Status: fixed. Cases: the record of `node` on a full and empty disk; two later finds.

The first was left open by the fault tests. The others came from independent testing of the operator's tools (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| `node` ended on a full disk with an empty folder | Any failure of the first start was final | It waits for room, and slots that can start serve meanwhile |
| A local cluster could not `delete`, start or export | SQLite's log must grow, and is removed by the last to close it | `cluster up` keeps 8 MB in a file, which the first failure on a full disk releases |
| A ledger host with 40 MB free gave up its sound log | etcd ends if it cannot take 64 MB. Only a disk too full for `standing.json` was told from bad data. | A failing member is not replaced while it lacks the room that etcd needs |

**Tests.** `tests/cluster/test_machine_starts.py`, on small real disks, as root. `tests/cluster/test_ledger_disks.py`: `...on_a_nearly_full_disk...`, with an imitated figure.

**The fix was short.** A second independent tester (model-run) made room, as the message asks, and the member was replaced at once: the failures on the full disk still counted, and the room was looked at only afterwards.
Now a log is given up only after three failures in a row with room. `...tries_its_log_again_once_room_is_made` fails without this.

**Not taken.** Allocating SQLite's log ourselves would keep other writers from the released room, but where the C library imitates that call by writing zeros, it would race with commits.

**Cost.** 8 MB in each standing local cluster. Another program that is still filling the disk can take the released room, and only the next `cluster up` makes the file again.
