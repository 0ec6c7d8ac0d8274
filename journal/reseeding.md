# Reseeding

Superseded by [the search](search.md).

Five `sync` seeds on the stand-in end between 0.3126 and 0.3282, so a fit within 1% of their median cannot be
left to luck.

A trial merges two components, splits a third into the freed place, and trains for two passes. The options were
compared in a one-block prototype on the three tensors of [drift.md](drift.md): fits times 10,000, means of 4
seeds, after 16 and 52 passes.

| How splits are chosen | At once | Undo | planted | commuters | stand-in |
|---|---|---|---|---|---|
| No reseeding | | | 3176, 3176 | 3350, 3352 | 3236, 3236 |
| Mass × entropy | 1 | yes | 3259, 3259 | 3361, 3368 | 3284, 3292 |
| Mass × exp(entropy / 2) | 1 | yes | 3262, 3265 | 3360, 3370 | 3284, 3297 |
| Train all splits at twice the rank first | 1 | yes | 3265, 3266 | 3373, 3374 | 3293, 3295 |
| Mass × entropy | 2 | yes | 3253, 3255 | 3356, 3361 | 3281, 3284 |
| Mass × entropy | 3 | no | 3256, 3257 | 3350, 3362 | 3267, 3288 |

The guess was that measuring every split, at twice the rank, would be needed. It is ahead by 0.4% at most,
early on, and needs one block large enough to judge from. The entropy rule needs only the shared rows, so it was
kept at first; the last section reverses that. Several moves at once, with or without an undo, were no better at
rank 32. Parallel starts were not built: one start with reseeding already passes the best of five.

Whole fits of `elastic`, 6 blocks, 5 seeds:

| Tensor | Worst | Median | Best of 5 `sync` seeds |
|---|---|---|---|
| stand-in | 3286 | 3296 | 3282 |
| planted | 3234 | 3252 | 3217 |
| commuters | 3373 | 3389 | 3384 |
| three large modes | 1721 | 1723 | 1717 |
| one heavy label | 3138 | 3145 | 3139 |

What it costs: a trial is three exchanges behind barriers, so a whole `elastic` fit takes more exchanges than a
whole `sync` fit. With slow links or slow workers it also took longer. So after 2 s the first trial that fails
ends the search.

An undo does not raise the epoch. Each worker keeps a reference to the center that the trial started from, and a
step that names every block replaces the whole center. Trials are never saved, so a recovery cannot land in one.

## Measured splits, after all

Some runs ended 1-2% below the best seen: on one core, on 512 nodes, and on 300 million nonzeros. All are cases where a search
takes over 2 s and so ends at its first failure. Forcing that rule in one process confirmed it. But patience only hid the real
fault: a guessed split fails so often that one failure says little about what is left. The first comparison had missed this,
since it gave every option the same number of passes and no early end.

Fits times 10,000 on `generate --seed 7`, before components were matched at the first exchange:

| Splits | Failures that end it | 3 million, 8 blocks, 16 seeds: mean | worst | exchanges | 30 million, 256 blocks, 8 seeds: mean | worst | exchanges |
|---|---|---|---|---|---|---|---|
| Guessed | 1 | 2926 | 2904 | 19 | 2913 | 2883 | 18 |
| Guessed | 4 | 2936 | 2907 | 35 | 2924 | 2911 | 36 |
| Guessed | 12 | 2943 | 2939 | 69 | | | |
| Measured | 1 | 2943 | 2930 | 22 | 2926 | 2921 | 20 |
| Measured | 4 | 2944 | 2939 | 33 | | | |

Matching alone lifted the first row to 2936 and 2913; with measured splits as well it is 2942 and 2937, in 19 exchanges.

The estimates are sharp on the stand-in. In ten-thousandths of a nat for each count, a few components gain 200 to 650, the median
one 12 to 20, and the cheapest merge costs 190 to 330. Trials came out near the difference, give or take 100. So moves under 0.7
of their cost are not tried, and all moves above their cost go into one trial. On commuters the estimates are flat and help little.

| 16 seeds: mean, worst | Stand-in | Commuters | Three large modes |
|---|---|---|---|
| One failure ends it | 2943, 2939 | 3376, 3363 | 1718, 1702 |
| Two do (kept, while cheap) | 2943, 2941 | 3377, 3364 | 1720, 1709 |
| One failure; one move a trial | 2943, 2938 | 3376, 3362 | 1714, 1701 |
| One failure; further moves from 0.8 of their cost | 2942, 2936 | 3376, 3363 | 1716, 1697 |
| Two failures; trials of one period | 2941, 2921 | 3372, 3354 | 1703, 1652 |

What it costs: every other worker waits while one trains the twins. On 226 million nonzeros with 12,000 stations and 8 nodes,
three alternating pairs trained for 6.3 to 6.5 s in 19 to 22 exchanges, against 6.9 to 8.4 s and 22 to 32 before. The kernel holds
256 components, so above rank 128 splits are still guessed.

## Trials that were too short

On a cluster, three large modes came to end about 1% lower than at commit `19f30b2`: a mean of 1696 against 1713, in 8 alternating pairs. The
measured splits were suspected, and were innocent: with periods of two passes in one process, the later commit was ahead, 1712 against 1708.

Traces from the cluster showed the difference. The shortest period had gone from two passes to one (`ae3d55f`). With 25,000 shared rows a block's pass is a
single mini-batch, so a trial had two steps. The halves of a split start almost alike and move apart by a factor with each step. A split that the twins
priced at 230 was worth 10 when its trial ended. So good moves failed, or were kept and merged again by the next trial, round and round.

Mean and worst fit of 16 seeds, in one process:

| Periods in a trial | 16 blocks: 1 mini-batch a pass | 4 blocks: 3 | 1 block: 14 |
|---|---|---|---|
| 2 | 1703, 1675 | 1721, 1707 | 1726, 1722 |
| 4 | 1718, 1703 | 1725, 1720 | 1727, 1722 |
| 6 | 1722, 1710 | 1725, 1720 | 1727, 1722 |

So a trial now lasts for ten mini-batches, within 2 to 6 periods. The stand-in has 17 or more in a pass on 16 blocks, and is not affected. The longer search is
paid for by a shorter Train: 56 exchanges in all, against 51. On 9 seeds, 8 periods were no better than 6, and two passes a period gave 1714. A sharper
cut (1% to 99% of each entry) was worse, 1713 against 1721 at 4 periods.

| On 16 nodes, 8 new seeds, alternating | Before: mean, worst, seconds | After |
|---|---|---|
| Three large modes | 1693, 1653, 3.0 | 1718, 1707, 3.0 |
| The same, made with `--seed 7` | 1710, 1681, 3.0 | 1727, 1717, 3.8 |
| The stand-in of 30 million, 6 seeds | 3287, 3277, 1.9 | 3287, 3277, 1.8 |

## Grids that cut a shared mode

On the tests' planted tensor (3,000 × 60 × 24 × 5, rank 6), some seeds reported convergence 12 to 21% short. The first guess was a fault
in the stopping rule. But on 2×2×2×7, 200 more passes gained at most 0.2%: these were local optima, and the search had missed the way out.

| Runs that ended over 1% short | 2×2×2×7 | 2×1×1×5 | 1×3×1×1 |
|---|---|---|---|
| One block surveys, by its own counts | 5 of 32 | 6 of 32 | 1 of 32 |
| Merges are priced by the components' whole counts | 2 of 32 | 2 of 32 | |
| One block in each layer measures the splits | 0 of 64 | 0 of 64 | 5 of 192 |
| A tangled pair is split afresh | 0 of 64 new seeds | 0 of 64 new seeds | 0 of 448 |

- A component that lies in other layers has almost no counts in the surveying block, so merging it with anything looked free.
- A component that covers two patterns looks pure in a block that holds only one of them.
- The failures on 1×3×1×1 were false stops, with 13% to gain. Two components shared two patterns, and held different layers of them.
  For the first ten passes of `sync` the fit barely moved. The search merged the right pair but split a third component, and failed.
  The survey of that failed trial, which used to be thrown away, priced the merged pair's split at 0.17 to 0.38, against 0.02 for any other.

At rank 32, in one process, the mean fit and exchanges of 16 seeds went from 3282 and 40 to 3304 and 44 on the stand-in at 8×2, and from
3149 and 52 to 3156 and 62 with a heavy label. On 16×1 they did not change (3303 and 24, then 3302 and 23). Where workers share cores,
more surveyors also cost more time.

## Versions from the sample

A version saved before Train has no private rows worth the name: a job cancelled at its first version exported a fit of 0.056,
where the whole fit reaches 0.293. This was left, for these reasons.

- Fitting those rows takes a pass over all the data for each version, which is what the sample is there to avoid.
- Fitting them once is not enough. Each kept trial changes what three components mean.
- Not saving would lose the exploration at every failure, and leave a cancelled job with nothing.

The shared rows of such a version are good. A warm start from that export reached 0.290 in 4 exchanges.
