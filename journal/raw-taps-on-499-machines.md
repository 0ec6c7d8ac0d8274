# Raw taps on 499 machines

**The question.** Do 5.4 billion raw taps load, and refresh, on 512 one-core machines, and what bounds them there?
One machine cannot tell: 512 nodes on it share 32 cores, one file system and no TLS, and its disk holds half of the rows. Sixty-four machines have an eighth of the files and of the holders.
Only 500 machines were to be had, so 499 hold the rows and one is the client.

**They do, but slowly: a refresh took 32 s, and a cold fit 43 to 45.** [The runs](#the-runs) are of a second try.

## The first try

The cluster never formed. In six minutes no node learned of a leader, and no job ran. That cost 127 core-hours, a third of them because the script went on after its wait had failed.

Each machine asked the ledger from three places, and each of those asked every member once one was late. A call was given up after 10 s, with its handshake, and the next began another.
So the three one-core hosts worked on handshakes whose callers had left. We infer this from one host's log and from the run below; the other two hosts' logs were too large to fetch.

`benchmarks/ledger_crowd.py` repeats it on one machine, with three hosts on one busy core. Each figure is one run.

| | 100 machines | 500 machines |
|---|---|---|
| Before | 6.4 s | None answered in 40 s |
| A handshake outlives its call, and later calls wait for it | 6.9 s | None answered in 70 s |
| And chores ask one member, and rest in proportion to the ledger's slowness | 1.5 s | 7.9 s |

We expected the first change to be enough. It was not, probably because requests that time out still end their connections. The second was not measured alone.
The mended code started 64 machines in 6 s.

## The runs

A model-run check fitted 5.4 billion taps at rank 32 with `fe49e0b7`, on 499 one-core VMs whose tunnelled network uses their cores. The cluster formed, and every total was exact.
These are single runs, in seconds.

| Run | Whole | List, survey | Shuffle, open | Build | Search | Train | Recover | Save | Export |
|---|---|---|---|---|---|---|---|---|---|
| Files, first | 45.0 | 4.8 | 18.3 | 2.5 | 4.2 | 7.4 | 1.2 | 0.8 | 4.5 |
| Files, second | 42.6 | 3.3 | 17.2 | 2.5 | 4.1 | 7.3 | 1.4 | 1.6 | 3.8 |
| Add | 34.4 | 4.5 | 16.5 | 11.8 | | | | 0.6 | |
| Dataset | 27.0 | 0.6 | 2.7 | 1.5 | 4.7 | 8.4 | 2.7 | 1.0 | 4.1 |
| Refresh: add | 11.9 | 2.8 | 5.4 | 1.9 | | | | 0.5 | |
| Refresh: fit | 20.1 | 1.2 | 2.1 | 2.5 | 1.4 | 4.0 | | 0.8 | 6.2 |
| A question without riders | 24.8 | 1.3 | 11.0 | 1.9 | 6.1 | 2.5 | | 0.3 | 0.2 |
| Dataset, with eight failures | 49.4 | 0.6 | 1.9 | 1.7 | 5.7 | 13.6 | 17.1 | 3.2 | 4.2 |

Eight such questions at once took 76 to 99 s.

## Where the time went

| Finding | Evidence, from the traces |
|---|---|
| A step waits for its slowest machine. | Of its 0.78 s, 0.20 deliver the rows, 0.12 are the median pass, and 0.46 are waiting. We estimate the limit at 0.3 s: a pass, 6 MB a node and ten hops. |
| The leader and the ledger hosts work with half a core. | One of those four ended 15 of 32 steps, both cold shuffles and both adds' writing. Without a block the leader uses 0.21 s a step. On one computer, 499 machines' polls cost each host only 4% of a core, so most of their load was unexplained. |
| Moves cost more than they gain. | A new assignment of ranges was priced at 0.5 s. It cost 1.5 s, and steps got no shorter. Leaving a machine at 27% of the speed cost 4.3 s. |
| The shuffle is bound by cores, then by stragglers. | A node's 131 MB make two hops. The median node ends after 11 s, and reading alone needs 1.1 s. One slow relay stops its whole column. A ledger host took 12.7 s over a read of 0.4 s. |
| The export fills the client's link. | About 1.1 GB (estimated) need 3 s. A warm export first waits 1.6 s, in which the leader lists all nodes 49 times. |
| Listing is serial on the leader. | It takes 0.5 s to list, 1.6 s to collect 2,744 schemas, and 1 s to merge and record them. Beside a slow machine each job opens twice, for 0.7 s more. |
| A failure stops everyone. | The eight came over 7 s, and training stood still for 13.4 s. Every block was then stored, and four steps took 7.1 s for 3.1. Leaving two slow machines cancelled the last save, and cost 6.8 s. |
| A small question is a large job. | It ships every tap, at 13 bytes, and trains 11 million nonzeros on 498 nodes. |

## What did not pay

**Local steps.** This experiment ran once, with 512 blocks in one process and a million `neighbourhoods` riders at 300 stations. That is easier than the real tensor.

| Between exchanges | Exchanges to within 0.01% |
|---|---|
| `sync` | 6 |
| `elastic` | 5 |
| Three passes with the spring | 4 |
| Three passes without it | Stalls at 0.1% |
| Two passes with drift correction | 6 at best; stronger corrections diverge |
| Refitting private rows while waiting | 6 |
| A pass during the exchange | 9 at best |

Three passes save one exchange, but triple the slowest machine's pass. A warm start is within 0.002% after one exchange, so its other steps only prove that it has converged.

- **Sealing a step sooner.** With the traces' arrival times, a grace of 0.3 for 1.5 took seven steps for five, and as long. A grace of 0.1 took 17.
- **Tuning the coordinator.** On 499 packed nodes its profile is flat: transport and asyncio 62%, heartbeats 9%, the steps 7%, and watching and speed polls 6% each.
- **A direct shuffle.** On 64 loopback machines it took 42 and 49 core-seconds against 46 and 48, and 83 with its handshakes.
- **More than 256 ranges.** We estimate that they would save 0.3 s of a refresh, and 4 s of a first add.
