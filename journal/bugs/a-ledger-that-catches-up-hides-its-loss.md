# A ledger that catches up hides that it went back

Status: open.
Cases: K3

**Found by** a model's reading of [the earlier fix](a-ledger-that-goes-back-can-pass-unseen.md), which files this as a limit.

**How it shows.** In the simulator: all nodes stop, the ledger goes back, and other nodes run for a minute before those that had watched it. A confirmed job is gone, and nothing says so. The same happens on disks without extended attributes. With three new machines beside four old ones the loss was still noticed, since the lease's revision hardly rose. It took six.

**Cause.** Only the leader and its successors remember the ledger, and only by the lease's revision, which renewals raise again.

**Remedy, untried.** Remember something that cannot catch up, such as a random token for each term, and keep it on every node.

**Tests.** The last two of `tests/simulation/test_open_losses.py`, expected to fail. Each passes with its trigger left out.
