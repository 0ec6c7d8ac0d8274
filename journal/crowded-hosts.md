# Crowded hosts

## The problem

With no fault, 1,000 local nodes on eight cores showed false stalls in an add, and a fit went through five leaders. On four cores the first add had 31 leaders in three minutes.

A node that waited for a core looked like one that had failed, and each answer to that took more of the cores. Children gave up on their parent after 0.75 s and turned to the leader.
The leader then had 1,000 callers and a hundredth of a core, and a successor took its lease. Every node then connected to that one.

We first took the leader's standstills for long steps. In 20 s with three of them, the kernel's `schedstat` showed that its loop had run for 0.3 s and had waited for a core for 17.5 s.

## The choice

Whoever misses a node of the same host asks the kernel. Time does not count while that node's event loop is ready to run, or waits for a lock while another of its threads is ready.
Parents, children, successors, the leader and clients all do so (`protocol/nodes/crowding.py`). The excuse ends once the node has had 0.5 s of a core, or after 30 s. A paused or idle node has none.

| Option | Outcome |
|---|---|
| Only nodes ask | On four cores, no second leader in two minutes. Clients judge the leader by themselves, so they must ask too. |
| Clients too | On twelve cores the fit had two false stalls. After a standstill the leader gives nodes only a second, as if it had been paused. |
| **And no such haste after an excuse** | See below. |
| Any ready thread excuses a node | Not built: a node that computes would have an excuse while it is cut off. |
| A higher priority for the leader | Not built: it needs privileges. |

## On real processes

`benchmarks/crowd.py` ran on some cores of one busy host, with the nodes' data in a tmpfs. Each row is one run. An erasure has 20,000 cards, and a fit has rank 2 and a time limit.
Stalls are from the client and the logs. Every fit had the exact total.

| Cluster | Cores | Work | Changes of leader, stalls | Notes |
|---|---|---|---|---|
| 1,000 local nodes | 9 at first, then 12 | Two adds of 5 million rows, an erasure, a fit on all nodes | 0, 0 | The leader stood still 31 times, for up to 5.5 s. |
| 300 `node` machines, started together | 10 | The same with 1.5 million rows | 0, 0 | All joined in 92 s. They took about 55 GB. A run of 350 was stopped for its memory, with 339 joined. |
| 6 machines of 16 nodes | 4 to 8 | 363 nightly adds of 100,000 rows, four erasures | 0, 0 | No standstill. The leader took 150 MB after the adds. It was stopped there for time. |

`tests/simulation/test_the_leader_at_full_size.py` has a whole leader and 8,195 simulated nodes, with 60,672 files of a year and 400,000 erased riders.
Its largest value takes 6.2 MB and its longest step 7.1 million lines. The leader's link carries 56 MB for an add, 119 for an erasure and 20 for the start of a fit.
It found [a step that grew with the square of the nodes](bugs/finding-homes-silenced-the-leader.md).

## What remains

- The leader still stands still for seconds while the other nodes have the cores.
- The heartbeats of 1,000 nodes filled four cores, and an add there was stopped after two minutes without progress. So was one after a minute, on eight cores of which two had other work.
- [Another host's kernel cannot be asked, and a real stall can show late](bugs/busy-cores-make-stalls-false-or-late.md). Only Linux is asked.
- Each count of a dataset's copies has every node list every folder. The adds of the year grew from 1.5 s to over 5 s, perhaps for that reason.
