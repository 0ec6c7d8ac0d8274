# A clone of a ledger host voted under the original's id

Status: fixed. Cases: operator-13.

Found by independent testing of the operator's tools (model-run). A dead host was replaced by a copy of the leader. Two processes had one member id, and in 2 of 3 runs the healthy one was set aside and the ledger stopped.

**Cause.** Nobody checked whose log a host had.

**Fix.** The log names its member, and the database gives that member's address. If it is another host's, the member does not start, and joins anew once the others serve.

**Test.** `tests/cluster/test_ledger_disks.py`: `a_copy_of_the_leaders_disk...`. The script depends on which of the two loses. The test does not: it fails if etcd ever runs on the copy.

**Cost.** None found.
