# A restore brought revoked tokens back to life

Status: fixed, but for a cluster that has no dataset, and for the first seconds.

**Found by** reading the manual against its promises (K28). The tokens are one value of the ledger, and go back with it. The manual only advised to repeat later revocations.

**Fix.** Wherever the cluster finds that its ledger has gone back, it now also marks every token as restored: on the restore script's marks, on a disk with a later version, when a node notices the loss, and on `--lose-history`. A gateway refuses such a token, and says what to do. `token confirm` needs the keys, and gives each a new era, so that [tickets](../tickets.md) from before stay void. A token that is added after the mark is served at once.

**Still open.** The restore script leaves its marks in datasets' folders. If all machines are restored and there is no dataset, nothing shows it. And a gateway serves the old list until the leader has first listed the disks.

**Tests.** `tests/gateway/test_restored_tokens.py`, and `test_tokens_of_a_ledger_that_went_back_wait_for_the_operator` in the simulator.
