# `safe to stop` counted a ledger host whose etcd did not run

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** One host's etcd kept failing or hung. A second, drained host was `safe to stop`, and stopping it stopped the ledger.

**Cause.** The count went by each host's `votes`, which means that it *may* vote.

**Fix.** A host counts only if its own member commits a read now, within 3 s.

**Test.** `tests/cluster/test_ledger_seats.py`: `a_host_whose_etcd_hangs...`.

**Cost.** While a ledger host is drained, `status` makes one read at each member, and waits 3 s for one that hangs.

**A lead that was no bug.** A drain by a node's id was thought to skip this check. The check goes by the nodes, however they were named: it applies once no live node of the machine is left undrained. Until then only that node is called safe to stop, and no node runs etcd.
