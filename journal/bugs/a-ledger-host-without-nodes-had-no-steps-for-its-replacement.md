# The manual's replacement began with a drain, which a ledger host without nodes refuses

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** `cluster drain` said that the cluster has no such machine. And after a replacement with fewer cores, the surplus nodes stayed `down`, with no step for them.

**Cause.** Drains are of nodes, and the manual did not say so.

**Fix.** [The manual](../../docs/operating.md#replacing-a-machine) has both steps. Such a host holds no job's files, and `status` has a note for each member that does not serve, so that is all there is to wait for.

**Test.** None of its own, since no program changed.
