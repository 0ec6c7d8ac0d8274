# A restore brought revoked tokens back to life

Status: fixed.

**Found by** reading the manual against its promises (K28). The tokens are one value of the ledger, and go back with it. The manual only advised to repeat later revocations.

**Fix.** Wherever the cluster finds that its ledger has gone back, it now also marks every token as restored: on the restore script's marks, on a disk with a later version, when a node notices the loss, and on `--lose-history`. A gateway refuses such a token, and says what to do. `token confirm` needs the keys, and gives each a new era, so that [tickets](../tickets.md) from before stay void. A token that is added after the mark is served at once.

My first fix went only by the marks in datasets' folders. A test showed that a cluster without a dataset then notices nothing. So the scripts now also mark each node's folder, and such a node marks the tokens as it starts. That is sooner, too, than the leader's first listing of the disks.

**Costs.** The tokens also wait after a restore of only some machines, which undoes nothing. A restored machine that starts late has them wait again.

**Before the first node.** A gateway that read the restored ledger before any node had started served the old list. For a local cluster it now looks at the nodes' marks itself, which the script makes before it copies the ledger. On real machines it cannot see them. There a node marks the tokens before it stands for election, and a gateway that has not read them for 3.5 s first asks for a leader. So a gateway that was idle serves nobody during a takeover. My first test of this passed without the fix, since the window is usually a fraction of a second; it now holds the nodes back.

**A gateway that stayed up** through a local cluster's restore never found the ledger again, since a client [must not reconnect by itself](a-client-wrote-to-a-local-ledger-that-was-moved-aside.md). The gateway and the dashboard now keep their socket, and begin afresh with a new client once the new cluster runs.

**Tests.** `tests/gateway/test_restored_tokens.py`, and `test_tokens_of_a_ledger_that_went_back_wait_for_the_operator` in the simulator.
