# A late or repeated call changed what it never meant

Status: fixed.

**Found by** a model-run test of `94699a4e` (cases gateway-1a to 1e, 8a to 8e and 9), and by the design review (its bug 3).

**How it showed.** A gateway was cut off or paused within `dataset delete`. The client repeated the call elsewhere, and the operator added the dataset again. The first gateway returned, and deleted the new one. In the same way it revoked a new token, submitted a deleted job again, and acted 8 s after its token was revoked.
If only a reply was lost, the repeat was refused for what it had done itself, and `token add` left a token whose secret nobody had. Two attempts of `changes` shared one job, which the first deleted. The fit form, sent again with another rank, started nothing.

**Cause.** A call named its object only by name, and nothing in the ledger said that it had been done. The token was checked at the gateway, and not at the write.

**The same mistake with the keys,** found by reading: a cancel or a restart was remembered for only 64 writes of its job. A drop that arrived late went to a new dataset of that name. A `token add`, `drain` or `keep-files --undo` whose answer was lost was made again, after someone had undone it.

**A lead of that test, confirmed.** An analyst's token with the name of an earlier operator could cancel or delete that operator's refresh, which passed for a plain fit. It is now refused (`tests/gateway/test_roles.py`).

**Fix.** [Tickets](../tickets.md), which also lists the costs.

**Tests.** `tests/gateway/test_tickets.py` delays, repeats and gives up every changing call, across deletions, restarts and revocations. `tests/simulation/test_tickets.py` does so for the keys.
