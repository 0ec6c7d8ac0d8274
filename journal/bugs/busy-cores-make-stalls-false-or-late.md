# With twelve nodes a core and full links, a stall can be false or late

Status: open in part. A starved node on another host than the leader's still shows as a stall.
Cases: cluster 20

**Found by** [independent testing of the budget](../full-links.md#the-last-form-of-the-budget-tested) (model-run): a false stall of 6 s with 48 nodes on four cores.
With 36 nodes on three cores, a real fault [once showed](a-fault-on-full-links-shows-late.md) after 6.1 s.

**What was tried.** Nodes [ask their kernel](../crowded-hosts.md) whether a silent node waits for a core. That mends [the false stalls within one host](nodes-that-waited-for-a-core-were-taken-for-lost.md). The runs on full links were not repeated. Two cases remained in the simulator, of which the second [is now fixed](#the-causes-traced):

| Case | Why |
|---|---|
| A node of another host than the leader's gets no core for over 3 s, and the job stalls. | From outside it cannot be told from a paused node, which must show within 5 s. A process of its host could tell, if that got a core. |
| A paused node shows after more than 5 s, if the leader gets a core only every 1.2 to 1.8 s. | The leader counts at most 0.5 s of silence for each of its turns, since heartbeats may be waiting unread. |

**Tests.** `tests/simulation/test_busy_cores.py`, where the first is an expected failure.

## When every node gets a core only now and then

False stalls within one host are rarer, but not gone. `test_nor_do_all_if_each_gets_a_core_only_now_and_then` keeps each node from its core for up to 6 s at a time. Its four seeds pass, and a third of all seeds fail.

**Found** when seed 3 began to fail with "the nodes cannot reach the ledger". Bisection gave acccba85, which changes how a leader begins. That commit only changed which seeds fail:

| Commit | Failures in seeds 4 to 23 | In seeds 0 to 103 | Of those, blaming the ledger |
|---|---|---|---|
| c34cfd08 | 10 | 45 | 14 |
| 78385aef, the parent of acccba85 | 8 | not run | |
| acccba85 | 8 | not run | |
| 8c5fcfe0, before the fix | 8 | 43 | 12 |
| With the fix | 7 | 35 | 1 |

**Cause.** The leader got no core for 3.9 s. When it ran again, its last renewal was 4.3 s old, and after 4 s it blames the ledger.

**Fix.** The leader leaves out the time for which it stood still (`Root.stood_still_s`), as it does for a node's silence. Elections are unchanged, and so is a leader that runs at least every 0.5 s. One that runs more rarely takes longer to blame the ledger for a missing renewal. Seed 3 is the test; the fix was not tried on real processes.

## The causes, traced

Each failing seed was traced to the moment at which a candidate found the lease due.

| Cause | Fix | Failures in seeds 0 to 103 |
|---|---|---|
| Before | | 35, as above |
| A candidate that had itself got no core counted that time as the leader's silence, and took the lease before it had asked the kernel. | It asks just before it claims. | 11 |
| A leader that had just woken called itself unfit, since its last renewal was old. | Its own standstill does not count, also before its next tick. | 3 |

In two of the three a client's wait outlasted the 30 s that it excuses. In the third the leader stood still while it confirmed its copy of the ledger, and blamed the ledger. Seeds 7 and 11 have joined the test.

**The late stall.** The leader's clock counts at most 0.5 s a turn, so 3 s took six turns. A node is now suspected once it has missed two whole turns and 3 s of real time, unless some node has lately been excused. Giving a node up still goes by the leader's own clock.

None of this was tried on real crowded hosts.
