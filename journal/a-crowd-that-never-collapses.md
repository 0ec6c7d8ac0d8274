# A crowd that does not collapse

## The problem

[With the leader serving the clients](the-leader-serves-the-clients.md), 200 of them still got a third to two thirds of the best rate. With the clients, etcd and four nodes on the same four cores, `crowd_load.py` ended **no job in its first minute**, and over a hundred submissions were refused. The clients used two cores and etcd 1.4, while the nodes were idle.

A client whose leader is a second late turns to the ledger, so that a stall shows within 5 s. Each such call went to the next member after 0.4 s, nine times in all. That slowed the ledger, so the leader could vouch for nothing, so every client stayed at the ledger.

## What each change gave

These are single runs of 200 clients on those four cores, on a busy host.

| Change | Jobs a minute | New connections to etcd for each job |
|---|---|---|
| None | 0 | 209 |
| The answer to a cancelled post is read, and its connection kept | 0 | 73 |
| And the three changes below | 0 | No job ended |
| **And a client has one post at a late member.** A second waits 1.5 s, a third 3 s more. | 128 | 6 |

I had expected the handshakes to be the cause. They were only a part: the repeats were enough by themselves. Nodes keep their quick repeats, since they are few, and the leader's hide a paused member.

Three smaller causes were found in traces, and were not timed one by one.

- **One job took 37 s to save.** Its submitter had used a little more than the mean, so its thread got the lowest priority, for the whole of one piece of work and beside up to 17 other jobs. We infer that cause from the code. A submitter now gives way to two others at most.
- **Six tiny jobs shared a node,** so each outlasted the 3 s in which it saves nothing. They now go three to a node.
- **Each job asked its nodes for their speed** twice a second. Jobs now share those rounds.

`benchmarks/many_clients.py` had started its nodes as the tests do, which spreads tiny jobs over all nodes. Its earlier rates were of that.

## Measurements

These are at **half the scale of the targets**: two one-node machines, one core for etcd, and one for all clients. The host's load average was 47 to 104 on 32 cores. `fe49e0b7` and `f7f9e60b` ran alternately. Every answer that came was right.

| Clients | Jobs a minute, before | After | Median after, s | Slowest 1% after, s |
|---|---|---|---|---|
| 5, for 20 s | 111, 105, 105 | 147, 162, 162 | 1.7, 1.5, 1.7 | 4.0, 3.9, 3.7 |
| 100, for 60 s with their start | 10, 32, 6 | 133, 142, 168 | 36.2, 34.2, 30.9 | 42.9, 37.9, 35.2 |

With 100 clients the old code showed 8 to 28 stalls a run, and the new none. The crowd gets 0.90, 0.88 and 1.04 of the rate of five. **That rate is 1.3 to 1.5 times the start's, and not twice.** A job takes 0.65 to 0.8 processor seconds of the nodes. The search is the largest part of that, and no function of the leader stands out.

For failures, four machines shared two cores, so a lost one took little capacity with it. These are single runs of 100 clients for 45 s.

| Killed at the peak | Jobs a minute | Median, s | Slowest 1%, s | Longest time without an answer, s |
|---|---|---|---|---|
| Nothing | 113 | 43.7 | 53.4 | 2.3 |
| The leader | 99 | 44.4 | 58.4 | 3.8 |
| A holder | 111 | 45.4 | 55.5 | 2.7 |

A burst of 200 submissions from one core was accepted in 6.3, 6.6 and 6.1 s, against an aim of 3 from two. A client's first submission took 85 ms of its core where later ones took 15, and an import was most of the difference. That import is gone, and the rest was not profiled again.

| 100,000 jobs in the ledger, without files; one run each | Deleted | Kept |
|---|---|---|
| The idle leader: share of a core; memory | 1.7%; 124 MB | 1.5%; 1.1 GB |
| Jobs a minute of five clients, before and after | 142, 142 | 168, 93 |
| From the nodes' start to the first answer | 5 s | **117 s** |

## Where those two figures go

**The burst is bound by the benchmark's clients.** Each spends 24 to 29 ms on its first submission, mostly in first uses: msgspec reads the records' annotations, and `re` compiles. So 200 need 4.8 s of one core, or 2.9 s of two. With two cores for them, as the target has it, all were accepted in 3.4, 4.8 and 3.3 s, and the median one in 0.9 to 1.5. The load average was 110. Nothing was changed.

**The history costs etcd more than the leader.** With 100,000 kept records of 1.3 kB, and four cores for all, the first answer came after 38 s. The three members used 28 processor seconds, which had one core in the run of 117 s, and the leader 16. A page goes through the log, so every member builds it, and a second sends it again.

| Option, none built | What it could gain |
|---|---|
| A nearer end for each page's range. etcd walks its index to the end, which takes 47 ms for 100,000 keys, on each of 250 pages. | About 9 of etcd's seconds |
| Quicker decoding | At most the 4.6 s that it takes the leader, and 2.9 for Base64 |
| Later pages at a fixed revision, outside the log | About half of etcd's seconds. But a damaged member's revision may be stale, and two would then agree on an old list. |
| An index of the unended jobs | The whole wait. Every user of the catalog would have to know whether it needs the ended jobs too. |

Only the last would change the order of the wait.

## What stands in the way

- **A new leader reads every kept record before it starts a job.** Pages now grow from 16 records to hundreds, and the figure above has that. An index of the unended jobs would let it start at once, but sweeps and the check for a ledger that has gone back rely on the whole list. [It has been built since](the-list-of-unended-jobs.md).
- **With that history etcd took 456 ms a job, against 96.** The cause was not found.
- **Analysts beside a dataset's refresh were not measured,** nor anything at the targets' own scale of eight quiet cores.
