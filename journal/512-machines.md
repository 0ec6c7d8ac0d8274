# The full tensor on 512 machines

Today's figures are in docs/performance.md, and [coordinator-load.md](coordinator-load.md) continues this entry. This is what we looked at, changed and left. All but the last section comes from one cluster in 45 minutes, on
VMs whose speed drifted: the same shuffle took 7 s in the first quarter of an hour and 10 to 12 s later. So single runs of two
versions of the code cannot be compared by their totals, and we judged changes by the coordinator's timeline of steps.

| Commit | Seed | First job | Load | Train and save | Export | **In all** | Exchanges | Fit |
|---|---|---|---|---|---|---|---|---|
| `43f6144` | 1 | Yes | 34 | 27 | 29 | **92** | 17 | 0.2332 |
| `43f6144` | 2 | | 12 | 28 | 24 | **66** | 17 | 0.2335, recomputed |
| `5913101` | 3 | Yes | 43 | 51 | 33 | **130** | 26 | 0.2332 |
| `5913101` | 1 | | 16 | 38 | 30 | **86** | 20 | 0.2332 |
| `da2bcc0` | 1 | | 23 | 41 | 26 | **93** | 21 | 0.2332 |
| `da2bcc0` | 2 | | 21 | 28 | 28 | **79** | 14 | 0.2330, recomputed |

`sync` took 99 and 120 s, and `average` 67 and 86. One TCP stream moved 143 to 176 MB/s, and disks wrote 285 to 636 MB/s with fsync.

## What the rehearsal did not show

32 machines with blocks of the real size took 18 s: 4.7 to load, 10 to fit, 2 to export, recomputed to 3e-10. 512 took 66 to 130 s, and
none of the difference is arithmetic. It is the export, the opening of connections, and waiting for the slowest machine.

## Where the time goes

**Connections.** A cluster's first job loads in 34 to 43 s, and later ones in 12 to 23. Offering labels to 89 owners took 10 s on new
connections and 1.8 s on open ones. We could not tell TLS handshakes from the tunnels' own set-up, which is known to take seconds
when many machines start at once. Not attacked, since the gain might exist only on these VMs.

**Steps.** A step takes nearly 2 s. The median worker computes for 0.17 s a pass and is idle 70% of the time. The median exchange arrives
about a second before the last. The late ones seem to be the 17% that are also owners: by a profile of one, its core goes to socket writes
and the tunnel, and its own period runs at low priority in between.

We guessed that bytes bound an owner, so that the number of owners would matter. Halving it made no difference that we could see:

| Owners | Offering labels on new connections | A training step without a save, median |
|---|---|---|
| 45 | 7.3 s | About 1.7 s, with the second change below |
| 89, the default | 9.7 s | About 1.8 s |
| 200 | 10.1 s, for the 111 new ones | The run was too short to say |

Each owner answers 512 workers whatever its share. The default stays. What might help is a tier that adds up the proposals of about 23 workers
before they go to the owners. An exchange would then be staged in two places, which touches the exactly-once rule, and the job already takes
half of its allowance. Not built.

**The export** is a third of the time: 1.65 GB into a client with one core, which was 87% busy. Nothing arrives in its first 4 to 5 s, in
which it connects to every node. Rounding the riders' rows to 16 bits would about halve the bytes, but users would get three digits, so we did not.
Where nodes share the result's file system they write their own parts, and none of this applies; that was not measured on separate machines.

## What the failures showed

The first run with failures gave the right answer in 2.4 times the clean time. Three things were wrong.

1. **The first version held nothing.** It was saved at the first step, with a fit of 0.06, in 4 to 5 s that it shared with the copying of
   blocks, and it put off the next save. After all the failures the job was still at version 1, exchange 1, 77 s in. The first save now waits for
   the third step, and holds a fit of 0.231 of the final 0.233. The cost: for two steps more, a failure finds no new version.
2. **One slow round stretched the next ones.** The deadline of a period is at least half of the smoothed exchange time, which that first
   save had raised to seconds. The estimate now falls at once and rises smoothly. Steps did not become clearly shorter,
   so stragglers have other causes too.
3. **Every node went to etcd when the leader died**: a swap and a read each, through the log, on three one-core machines. etcd logged
   a flood of abandoned requests, and the seat was taken after 4 s. Now only the four successors ask, and the new leader's probe tells the
   rest whom to follow. The seat was taken after 2.3 s. The cost: if the leader and all four successors go together, a takeover waits
   up to 1.5 patiences longer.

The second run took 1.7 times the clean time. Its failures began 10 s later than the first's, since loading had become that much slower, and
a machine that dies before its block is copied takes its part of the input with it.

| Failure | From then until training resumed |
|---|---|
| An owner's power | 5.5 s |
| An owner's pause | 11 s, of which 8 are the patience |
| The coordinator's power | 17 s |
| Five workers' power | 11 s |

The third fix bought less than we expected. The new leader needs four connections with every node, and waited 10 s before it had heard
from all. It was still accepting connections when the workers died, which is our guess for why that stall showed only after 6.7 s. Keeping one
successor connected to everyone should remove this, at 4,000 sockets on that node in a cluster of 1,000.

Those 45 s alone exceed the 39 that a ratio of 1.5 allows a job of 79 s, so keeping the survivors' replicas would not have been enough either.

## A second cluster: standing by, and saving sooner

The next leader and three spare owners now stay connected to every node (`standby.py`), and a recovery restores blocks and shards at once, calling only the nodes whose blocks change.
On a new cluster, at `c5c9650` with a few added lines that read the policy below from a file:

| From the failure until training resumed | First cluster | Second, rank 32 and 64 |
|---|---|---|
| An owner lost | 5.5 s | 2.4, 2.1 s |
| An owner paused | 11 s | 8.4, 8.7 s |
| The coordinator lost | 17 s | 3.4, 3.5 s |
| Five workers lost | 11 s | 2.8, 2.5 s |
| The slowest `stalled` | 6.7 s | 2.2 s |

This is no controlled comparison. The second cluster was faster at everything (the same export took 16 s, not 28), and its machines' processes were killed where the first
lost power. That would explain a factor of about 1.8, and not the coordinator's 5. `benchmarks/failures.py` times the same recoveries on one machine.

The ratio stayed at 1.7, since the clean job had become faster too. Now about half of the extra time is repeated training. So we tried the obvious: after a failure, save at the first
step instead of the third, and wait half a save's duration instead of 1.5; and give up on a silent node after 5 s instead of 8. The three went together, with the same seed and times of failure:

| Rank | Policy | Versions | Seconds of training, recovery and saving | In all |
|---|---|---|---|---|
| 32 | Default | 4 | 41.4 | 76.5 |
| 32 | Eager | 7 | 41.1 | 73.6 |
| 64 | Default | 5 | 63.4 | 102.9 |
| 64 | Eager | 8 | 71.9 | 107.4 |

One run each, and the eager results were not recomputed. The pause cost 3 s less, as planned. But a save takes 2 to 4 s and slows the steps beside it, and no version may be saved in the middle of a trial. At rank 64 both
policies met the last failure with a version of exchange 5. We expected a gain of 9 s and saw none, and the defaults stay. What is left to try is keeping the survivors' shared rows and the controller's memory across an epoch.
