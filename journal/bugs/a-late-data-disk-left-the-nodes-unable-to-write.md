# A data disk that was mounted after the start left the nodes unable to read or write

Status: fixed.
Cases: a later find

**Found by** independent testing of the core under faults (model-run). b34adea did not have it.

**How it showed.** After a power cut, the disks with `--data-dir` came a few seconds late. No result could be exported and no job ran, until `node` was restarted.

**Cause.** A node refuses a folder that has taken the place of its own. Only a ledger member watched the mounts and had its machine start over, and only for `etcd/`.

**Fix.** The machine watches the mounts of its directory, of `nodes/`, of each node's folder and of `etcd/` (`cluster/data_disks.py`), and the member no longer does. Other mounts within the directory restart nothing.
The new test once had the disk arrive as a node was starting, which ended the machine with an error. It now starts over then too.

**Test.** `tests/cluster/test_unmounted_ledger.py`: `a_machine_that_is_no_ledger_host_starts_over_too`, with each of the three as the mount point.

**A regression,** found by independent testing of the operator's tools (model-run). When a disk under `nodes/` was unmounted, the whole machine started over. Its nodes could not start,
that counted as a first start, and the command ended, with its ledger member. Now only the nodes start over for their own disks, since a member that restarts while another host is down stops the ledger.
After the first start, or under a known bare mount point, a node that fails is left to its parent, which tries it again while the others run. Test: `the_member_and_other_nodes_outlast_a_nodes_disk`.

**Cost.** One node's disk restarts all nodes of that machine.
