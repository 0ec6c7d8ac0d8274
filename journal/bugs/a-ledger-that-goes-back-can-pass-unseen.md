# A ledger that went back while no node ran could pass unseen

Status: fixed, where a disk that led has not gone back too. What is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: cluster 11

**Found by** a reading of the project's own records (model-run).

**How it showed.** In the simulator: all nodes stop, the ledger goes back, and all start. A confirmed add was gone without a word, and so was a job.

**Cause.** Only a leader or successor that ran throughout [remembered the ledger](../ledger-rollbacks.md).

**The first fix** was for datasets. Any later version that is whole on the disks is taken up, unless the operator has restored or given up history, and `status` says so. A lost job without files still left no trace.

**The second fix.** The leader and its successors keep the lease's revision on their disks, with the consents that they have seen. At its start a node compares that with its first sight of the lease, and reports a rollback as a running one does. The cluster then stalls until `resume --lose-history`. Unlike [the witnesses that were withdrawn](../ledger-members.md), this never takes silence for evidence: it can only stall.

| Where it is kept (only the last was built) | |
|---|---|
| A file of the node | Running machines are backed up after the ledger, so every such restore would stall. |
| Beside the cluster file | It would outlive a restore of all machines, with the same effect. |
| **An extended attribute of the node's lock** | The released backup script leaves it out, and its restore moves the lock aside. A snapshot of the disk keeps it. |

[A later fix](a-ledger-that-catches-up-hides-its-loss.md) moved it to a file, and removed two of these limits.

**Limits.** Nothing is noticed if all those disks go back too, or have no extended attributes. Nor is it if they all start after the ledger has made as many writes as it lost, or if only the last seconds are lost. A leader that hears only its own machine does not renew its lease, as our first test showed, so it remembers nothing later.

**Cost.** A restore of only the ledger hosts now needs `resume --lose-history`, as it did beside running workers. The leader writes an attribute every 2 s, without a sync. There is no new message.

**Tests.** `tests/cluster/test_unseen_rollback.py`, and the two tests of a ledger that `lost_while_no_node_ran` in `tests/simulation/test_operators_steps.py`. The one for datasets clears the attribute, so that it still shows the first fix. The test after it keeps the attribute.
