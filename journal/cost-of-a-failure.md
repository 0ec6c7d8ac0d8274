# What a failure costs

The aim is that four failures in one job cost at most half of its clean time. A failure costs detection, recovery, and the training
since the last version.

## First measurement

32 one-core VMs, 188 million nonzeros, rank 64, `average`. A machine lost power, another was paused, and the coordinator was killed.

| Failure | Until `stalled` | From then until training resumed |
|---|---|---|
| Power loss | About 1 s | Under 1 s |
| Pause | About 3 s | 2 s |
| Coordinator | About 2 s | 4 s |

We had expected moving blocks and shards to dominate. It took under a second. Two other things did.

- **Lost training.** Versions 2, 3 and 4 each held one more exchange than the last, and were 11 to 14 s apart. The wait between saves
  was four times a save's duration, but a save shares its one core with training and with the copying of blocks, so a save that costs
  0.6 s lasted several.
- **The new leader waited 4 s** for a node that the old one had already given up.

## Options

| Option | Gain | Cost | |
|---|---|---|---|
| Survivors keep their replicas | Almost no training lost | The controller would meet a center that its history does not describe, and a jump in the probe can look like convergence | Not built |
| Score and compress at high priority | Shorter saves | With many nodes on a host, they would starve the event loops that send heartbeats | Not built |
| Wait three durations, and 1.5 once a job has seen a failure | Later failures lose about half as much | More time on saving, but only in jobs that have had a failure | Built |
| The roster records who is absent | 4 s or more at a change of leader | A returning node joins an epoch later | Built |

## Result

1.38 and 1.33 times the clean time, in two pairs of runs on one machine (docs/performance.md). Of the first pair's extra 41 s, recovery was 2.7 s; most of the rest
was training that was repeated or slowed by the more frequent saves. The two changes were not measured apart, nor again on separate machines.

The full tensor on one machine is the bad case, and is not measured: it saves two or three versions in all, and a lost block is rebuilt
by reading the whole input.
