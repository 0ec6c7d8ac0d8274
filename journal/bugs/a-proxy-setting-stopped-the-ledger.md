# With `https_proxy` set, the ledger never served

Status: fixed. Cases: a later find.

Found by independent testing of the operator's tools (model-run). etcd sent its calls to its peers through the proxy. No test saw it, because Go never takes loopback there.

**Fix.** etcd gets no variable that ends in `_proxy`. Nodes never used one for each other.

**Test.** `tests/cluster/test_ledger_disks.py`: `etcd_is_not_told_of_a_proxy`. **Cost.** None.
