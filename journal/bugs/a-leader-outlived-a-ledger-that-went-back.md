# A leader that outlived a restore of the ledger deleted restored files, and ran no job that had gone back

Status: fixed. The next leader now also [waits for the operator's consent](../ledger-rollbacks.md).
Cases: restore-4, operator-9, history-8

**Found by** independent testing of restores, of the operator's tools and of clients' records (model-run).

**How it showed.** A backup was restored in two groups to get a deleted job back, and the first group deleted its files again. After `resume --lose-history`, a job stayed `queued` on an idle cluster.

**Cause.** The older ledger held the same lease, so the leader went on. Its catalog ignored any record with a lower serial.

**Fix.** A leader ends if the lease's revision has fallen, or a record is missing or does not descend from the one that it knows. Both are needed: a log can end just after a renewal. That alone leaves four ways for the lost history to act, and each is closed:
- Restored nodes can ask what to delete before their etcd serves. So after any 1.5 s without the ledger, the leader compares all records before it answers.
- A node's parent in the tree remembers answers. So a node's first question goes through to the leader.
- Terms would be used again, and nodes ignore a lower one. So a new term is above all that its claimant has seen.
- Epochs are used again, and a node took the new one for the one that it had, with its remembered replies. So `Open` names the leader and its term.

A read of the ledger for each such question would need no time constant, but costs a commit at every saved version. The constant only has to be shorter than stopping and restoring etcd.

**Test.** `tests/simulation/test_going_back.py`, with and without the lease going back, in a flat and a deep tree. The script of operator-9 took a job that had converged for one that had not gone back, and the job now converges anew before its first look. A copy of it goes by the time of the job's last event instead.

**Cost.** While the ledger is out, nodes delete nothing and do not free a cancelled job's memory.
