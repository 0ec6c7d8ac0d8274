# A ledger host that is restored with its memory votes with an old log

Status: the vote cannot be prevented, but the cluster [now stalls](../ledger-rollbacks.md) until the operator chooses. That entry has the tests which replace the expected failure below. Cases: the record of that name; a later find, whose form is fixed. What is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).

The project's own review of restarts disclosed it. Independent testing of the operator's tools (model-run) then lost a converged job with a stand-in: the folder went back under a running `node`, and etcd ended.

**The part that is fixed.** The right to vote outlasted restarts of etcd unchecked. Now the folder is inspected before each, and the right is lost if the log has committed less than this process has seen.
`tests/cluster/test_ledger_disks.py`: `a_folder_that_goes_back_under_a_running_machine...`.

**Why the rest has no fix.** Take hosts A, B and C, with C cut off but running, and two stories.

1. A is paused. B dies. A goes on, and meets C.
2. A's snapshot is taken. A and B commit a write. B dies. A is put back, and meets C.

A and C have the same memory and disks in both. In the first they must serve, since a pause and the loss of one host may only cost time. In the second they must not. So no rule that they follow is right in both.

| Way out | Why not |
|---|---|
| Every write waits for all three hosts | The loss of one stops the ledger. |
| A host that sees its clock jump loses its vote | A restore need not move the clock that the guest sees, and no promise may depend on clocks. |
| Nodes remember how far the ledger got | They can be away too. It was [built and withdrawn](../ledger-members.md). |
| The hypervisor's generation id | Only some give one, and etcd votes before we could react. |

Nodes' disks [now remember the ledger](a-ledger-that-goes-back-can-pass-unseen.md) after all, not to prevent the vote, but so that the stall also follows if no node ran.

`test_restart_stories.py` shows that the hosts' reports are equal in both stories. The manual says to restore disks only.
