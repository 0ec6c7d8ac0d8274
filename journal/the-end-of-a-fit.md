# The end of a fit

**The problem.** On 32 cores a refresh spent 0.56 s on its last save and 1.4 s on its export, as it had before any speed work. The mean node rendered for 0.75 s, and nothing explained the rest.

We profiled four nodes on four cores of a busy Xeon, with 510,000 cards a node, 12,000 stations and eight weeks. No figure below is from 32 cores unless it says so.

## Where the time went

| Part | CPU seconds | Limit |
|---|---|---|
| A node's rendering | 0.27 alone | Arrow's writer takes 0.16, most of it in zstd |
| The client: labels, sums and the earlier factors | 0.30 | They need nothing of the fit |
| The client: numbering the components | 0.03 | |
| The client: the comparison with earlier weeks | 0.58 | |
| Publishing the folder, and the command's exit | 0.1 on the clock | |

**One node rendered two shards.** Each shard went to the less busy of its holders, one shard after another. On a ring of copies that leaves some node with two and another with none: in 46% of 1,000 modelled exports on four nodes, and in all on 32 and on 499. Two renderings of 0.75 s would explain the 1.4 s on 32 cores. The mean of the nodes' spans had hidden it.

**The client's work was one chain,** of 0.95 s, which began only when the job had ended.

## What we changed

| Change | Gain by itself |
|---|---|
| The long mode's shards are matched to their holders by augmenting paths | The busiest node renders one shard. Where it had two, its rendering took 0.70 s beside the others' 0.37. |
| What follows from the load is made during the search, and kept in memory. That includes decoding the sums for the comparison, and an import. | 0.40 s of the client's CPU leave the export |
| The comparison reads each file once, and matches labels without Python strings | Similarities take 0.04 s for 0.10 |

| Seconds, alternating | Before | After |
|---|---|---|
| The export | 1.61, 0.97, 1.25, 1.26 | 0.98, 0.79, 0.75, 0.87 |
| From the job's end to the command's exit | 1.73, 1.11, 1.37, 1.39 | 1.18, 0.94, 0.88, 1.01 |

The files are the same byte for byte, but for the times in `result.json`. Nothing is written before the job has ended. The prepared part is made again if the job's options, layout or warm start have changed, or if making it failed. A separate `export` makes it beside the rendering, and gains only the matching.

**Round trips do not grow with the nodes.** After the job's end, the longest chain of requests had 4 in a cold export and 8 in a warm one, on 4 nodes and on 32 packed ones. Each lists the nodes once. With a million taps the exports took 0.12 and 0.23 s cold, and 0.71 and 0.94 s warm. So a warm export keeps a fixed cost at 12,000 stations, whatever the number of cards.

## What did not pay

| Tried, on one shard | Result |
|---|---|
| Rows in the Gray code's order, one buffer for all groups, gathering for scattering, and larger batches, together | 220 to 240 ms against 234 |
| Ordering a whole shard by its zeros | The floats in 99 ms for 112, and 3% smaller. But `verify` needs each row group to be a range of hashes. |
| Labels as `DELTA_LENGTH_BYTE_ARRAY` | 42 ms for 71, and 10% smaller. It would change what readers must support. |
| zstd's level -1 for the floats alone | 89 ms for 112, and 8% larger |
| Our own zstd frames for the floats (`experiments/sparse_frames.c`) | 22 ms against zstd's 90, and 9% larger |
| `sync_file_range` for a save's stepwise syncs, with 64 writers | 0.36 to 0.39 s against 0.39 to 0.40. One sync a file took 0.33 to 0.39. |

Our own frames would nearly halve the rendering (estimated). They need a Parquet writer of our own and make a result 6% larger, which costs an export that fills its link. And the client still takes 0.7 s, so they would gain little until that is cut too.

## Not built

**Rendering beside the save.** Here the disk sets a save's pace, and on 32 cores its nodes are idle for about 0.3 s. That is the most that an overlap can gain, since both need the same cores and disk. It needs the norms before the files are durable, a draft manifest, and a leader that wakes the client for it. Today a client hears of anything but a job's end up to 0.25 s late.

**Dictionaries that are made again from tiles.** We took `SaveDictionaries` to cost a node 0.47 s of CPU. But a span counts its whole process, and `Build` runs beside it with 0.42 s. Packing 510,000 labels takes 0.04 s. What is left is the wait for two copies of 10 bytes a card, which is at most 0.2 s of that phase on 32 cores.
