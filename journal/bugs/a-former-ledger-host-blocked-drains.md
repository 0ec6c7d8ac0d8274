# A former ledger host kept the others from being safe to stop

Status: fixed.
Cases: upkeep-10

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** m3 was drained, stopped and replaced as a ledger host. A later drain of m1 said that the ledger "would have 1" host, while three served.

**Cause.** The roster has a stopped machine as it last ran, so a vote was taken off for m3.

**Fix.** A stopped machine counts only if a ledger host's name leads to its address. If a voter's name does not resolve, it counts as before.

**Test.** `test_a_former_ledger_host_that_is_drained_costs_no_vote` in `tests/cluster/test_operators_steps.py`.

**Cost.** None.
