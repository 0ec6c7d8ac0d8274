# A restore brought revoked tokens back to life

Status: fixed, but for the moment between the start of the ledger and that of a node.

**Found by** reading the manual against its promises (K28). The tokens are one value of the ledger, and go back with it. The manual only advised to repeat later revocations.

**Fix.** Wherever the cluster finds that its ledger has gone back, it now also marks every token as restored: on the restore script's marks, on a disk with a later version, when a node notices the loss, and on `--lose-history`. A gateway refuses such a token, and says what to do. `token confirm` needs the keys, and gives each a new era, so that [tickets](../tickets.md) from before stay void. A token that is added after the mark is served at once.

My first fix went only by the marks in datasets' folders. A test showed that a cluster without a dataset then notices nothing. So the scripts now also mark each node's folder, and such a node marks the tokens as it starts. That is sooner, too, than the leader's first listing of the disks.

**Costs.** The tokens also wait after a restore of only some machines, which undoes nothing. A restored machine that starts late has them wait again.

**Still open.** A gateway that reads the restored ledger before any node has started serves the old list until one has. A local cluster's ledger is a file, so there that lasts while the cluster is down.

**Tests.** `tests/gateway/test_restored_tokens.py`, and `test_tokens_of_a_ledger_that_went_back_wait_for_the_operator` in the simulator.
