# With twelve nodes a core and full links, a stall can be false or late

Status: open.
Cases: cluster 20

**Found by** [independent testing of the budget](../full-links.md#the-last-form-of-the-budget-tested) (model-run): a false stall of 6 s with 48 nodes on four cores.
With 36 nodes on three cores, a real fault [once showed](a-fault-on-full-links-shows-late.md) after 6.1 s.

**What was tried.** Nodes [ask their kernel](../crowded-hosts.md) whether a silent node waits for a core. That mends [the false stalls within one host](nodes-that-waited-for-a-core-were-taken-for-lost.md). The runs on full links were not repeated. Two cases remain in the simulator:

| Case | Why |
|---|---|
| A node of another host than the leader's gets no core for over 3 s, and the job stalls. | From outside it cannot be told from a paused node, which must show within 5 s. A process of its host could tell, if that got a core. |
| A paused node shows after more than 5 s, if the leader gets a core only every 1.2 to 1.8 s. | The leader counts at most 0.5 s of silence for each of its turns, since heartbeats may be waiting unread. |

**Tests.** The two expected failures of `tests/simulation/test_busy_cores.py`.
