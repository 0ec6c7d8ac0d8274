# What a failure costs

Superseded by [resuming from memory](resuming-from-memory.md).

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

1.38 and 1.33 times the clean time, in two pairs of runs on one machine (docs/performance.md at 56597c8). Of the first pair's extra 41 s, recovery was 2.7 s; most of the rest
was training that was repeated or slowed by the more frequent saves. The two changes were not measured apart, nor again on separate machines.

The full tensor on one machine is the bad case, and is not measured: it saves two or three versions in all, and a lost block is rebuilt
by reading the whole input.

## Should a full-size job save more often?

We took three of its 32 blocks' worth: 282 million nonzeros (3,750,000 riders, 12,000 stations, seed 7) on 3 nodes and 3 cores of a
busy machine. It shows the same pattern, with three versions in about 20 s of training. `python -m experiments.save_gaps INPUT` runs
each policy clean, and with a worker killed 24 s after the start, some 15 s into training. Seconds are the whole command's: the median
and range of three seeds, not verified. The two batches ran on different commits, so compare within each.

| Batch | Policy | Versions | Clean | With the kill |
|---|---|---|---|---|
| 1 | Default: wait 3 durations | 3 | 34.5 (33.1–36.7) | 54.4 (53.1–56.2) |
| 1 | Wait half a duration | 5 | 38.5 (33.9–40.8) | 53.5 (50.0–53.5) |
| 1 | Only the last version | 1 | 29.3 (28.6–34.7) | 53.4 (51.7–53.8) |
| 2 | Default | 3 | 29.4 (28.4–34.2) | 49.8 (42.7–53.9) |
| 2 | First save after 8 s | 2 | 29.4 (28.3–32.9) | 41.2 (41.0–42.3) |

A version costs about 2 s of every core, since it is scored on all the data, while most exchanges see only a sample. Saving more
often cost every job 4 s and gave a failed one back 1 s, so the policy stays. Young's rule says the same: with saves of 2 s, an interval
of 14 s suits a failure every 50 s. Rebuilding the block took 6 to 8 s. Stored copies could spare at most that, and every job would write
its blocks to the one disk; that was not built.

The weak spot is the first save. It comes after one or two exchanges, keeps next to nothing, and puts off the next. Delaying it looks
better above, but the kill fell just after that policy's commit and about at the default's, and a kill a few seconds earlier would find it
with no version at all. With one time of failure and no clean gain, we left it. It was then tried on 512 machines,
and kept: see [512-machines.md](512-machines.md).
