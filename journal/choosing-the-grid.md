# Choosing the grid before the data is read

Rows are sent to blocks as they are read, so the grid must be chosen from a survey: the first batch of a few pieces.
For each mode it keeps the 1,024 labels with the lowest hashes and the 16 busiest, with their counts.

## Sizes

The lowest hashes count the distinct labels seen, and are a fair sample of how often labels recur. Chao's estimator
extends that to the unseen rows. It counts runs of neighbouring rows, not rows: in a file sorted by rider, every rider
has many rows, which would suggest that all riders had been seen.

That was still wrong for the main case. In files by day, each sorted by rider, evenly spaced pieces seldom share a rider,
and the estimate was 2.6 million for 400,000. Integer modes are now also bounded by the span of their labels.

| Generated tensor | True | From 4 pieces | From 16 pieces |
|---|---|---|---|
| Stand-in, 30M rows | 400,000 × 1,200 × 168 × 9 | 470,833 × 1,207 × 96 × 9 | 394,788 × 1,207 × 168 × 9 |
| Three large modes, 30M | 199,798 × 149,923 × 99,981 | 233,019 × 146,973 × 58,455 | 199,398 × 150,208 × 103,789 |
| Raw taps with text ids, 3M | 40,000 × 1,200 × 168 × 9 | 41,336 × 1,206 × 168 × 9 | the same |

Text ids and integers with gaps have no such bound, and can be overstated by up to the number of files. So an estimate
may choose a grid, but a job is refused only for labels that were actually seen or counted.

## The grid

Every factorisation of the number of blocks over the four longest modes is scored by the rows that a block exchanges.
Grids whose busiest block would have over 3 times the mean are ruled out, unless that block is small anyway. Keeping the
long mode private counts as 4 times cheaper, because a private row can be solved to its optimum and a replicated one
cannot. The 3 and the 4 are judgement: they were not tuned against times to convergence.

| Generated tensor | 16 blocks | 64 | 512 | Busiest of 16 over the mean |
|---|---|---|---|---|
| Stand-in | 16×1×1×1 | 64×1×1×1 | 512×1×1×1 | 1.02 |
| One rider with a tenth of the rows | 8×2×1×1 | 8×8×1×1 | 16×32×1×1 | 1.7 |
| Three large modes | 16×1×1 | 64×1×1 | 8×8×8 | 1.03 |

The heavy rider is at the head of every file, where the survey looks, so its share is overstated: by its true share,
16×1×1×1 (2.5 times the mean) would have been allowed. A heavy label that lies only in unsurveyed pieces is missed. Its
block is then slow, but right.

## How many blocks a user may ask for

The limit was 65,536, which nobody had tried. A reader of the manual gave `--grid 9999x1x1x1` to three nodes, and the cluster had 31 leaders in 9 minutes.
Each held its event loop in `place_blocks`, which went over all blocks once for each level of load, and so lost its seat. Other jobs stalled too.

We took that loop for the whole cause. It now looks at each block once: 5 ms for 2,048 blocks on two nodes, where it took 1.9 s. On 2,000 random clusters, after a loss and after a
restart, it moved and fetched as many blocks as before. But it was not enough. On three nodes of a busy machine, with `--time-limit 15`, one run each:

| Blocks | Outcome |
|---|---|
| 1,024 | Exported after 24 s |
| 4,096 | Exported after 42 s |
| 9,999 | Still stalling after 100 s |
| 30,000 | The same, and one process had 20 GB |

What else grows so fast was not traced. No measured fit needs more blocks than 512 or one a node, so `--grid` is refused above 2,048, unless the default has more.
