# On full links, a machine that lost its large packets showed after more than 5 s

Status: fixed.
Cases: cluster 6

**Found by** independent testing of the budget (model-run): [5.1 to 6.2 s](../full-links.md#the-last-form-of-the-budget-tested) on real processes, with a queue of 1 s.

**How it was traced.** Six network namespaces of three nodes ran on three cores of a crowded host, with links of 4 to 10 Mbit/s. `nft` dropped one machine's packets above 1,000 bytes, and each connection logged its verdicts.
In eleven runs the stall showed after 4.0 to 5.5 s nine times, once after 13 s, and once not within 20 s. There were three causes.

| Cause | Fix |
|---|---|
| A complaint waited for the next heartbeat. The silence of 3 s, the leader's half second and two queues left no room for that. | Any change of a node's complaints sends a heartbeat after 50 ms. |
| Only repeated calls were reported. A copy first tried each of its keepers for 3 s, which fits the 13 s. A fetch did so with its holders, and a call down the tree was waited for twice, on free links too. | `Peers.call_or_report` reports the first silence, until a large greeting gets through. |
| The leader judged the ledger by its renewals, which fit small packets. A lost write of the job's record showed nowhere. The 20 s were on the leader's machine, with no connection between nodes stuck. That this was their cause is inferred. | A write that is 4 s overdue shows as a stall. After 40 more renewals the leader gives up the lead. |

The simulator had missed them since its story strikes in the shuffle, whose calls are repeated, and its ledger has no packets.

**Wrong guesses.** Heartbeats did not grow too large. A shorter silence was no way out, since sound connections often stood still for 1.3 to 1.9 s on these links.
Sending the heartbeat at the first complaint, without the 50 ms, made two kills at once cost two epochs.

**The result,** in seconds from a fault early in the shuffle. The first row's runs alternated.

| | Before | After |
|---|---|---|
| From the machine, queue of 1 s | 4.19, 4.37, 4.33 | 4.00, 3.81, 3.84 |
| To it, 1 s | 3.97 | 3.64 |
| From it, 50 ms and 5 ms | | 4.35, 3.87 |
| To it, 5 ms | | 3.65 |

Four faults at the shuffle's end showed after **4.1, 5.1, 5.3 and 5.4 s**. The one of 5.1 s was traced: the machine had nothing large to send for 1.3 s, and the job went on meanwhile.
So the 5 s hold from the first lost packet, which is when the stall begins. To find the fault sooner, idle paths would have to carry large packets.

**Test.** `tests/simulation/test_late_stalls.py`. It and `test_faults_on_full_links.py` were run again after `fe49e0b7`, and pass. The runs in network namespaces were not repeated.

**Cost.** A cut that a copy could get round by another keeper now shows as a stall too, and may set a node aside.

Still open: [false and late stalls on busy cores](busy-cores-make-stalls-false-or-late.md). [This fault on a ledger host](a-ledger-host-that-loses-large-packets-stops-the-ledger.md) is fixed.
