# What changed between two weeks

A warm report used to subtract each component's earlier weight from its new one. But a weight also moves when the fit draws the component anew. At 56597c8:

- The same taps, fitted again from their own result, gave one component +97%. The search had found a better optimum, 0.4506 against 0.4481.
- From the first half of a year of bike trips to the second, a component had −17% where its trips rose by 7%.
- Over seven quiet weeks, only 21 of 32 components kept their meaning, since any gain of 0.05% replaced them. With no warm search all 32 did, at a fit of 0.453 in place of 0.458.

## Counting in the earlier patterns

A warm start now begins with `Continue`, before any trial (`_continue` in `protocol/search/searching.py`, and `model/search/continuing.py`). Each searcher puts the earlier rows under the new labels,
holds them fixed, and fits only the rows of its sample's slices, as `assign` does. The column sums are the counts. The samples are of whole slices and do not overlap. Together they hold the tensor, or 64 million
nonzeros of a larger one, and the counts are scaled to its total. One extra row stands for the labels that have gone.

These counts are `after` in `changes`, and the earlier weights are `before`. The earlier input is not needed, since a converged Poisson fit's weights are its counts in its own patterns.
That does not hold under other losses or a ridge, so those have no `changes`. Nothing that the new fit does afterwards can move the figures.

| Worst component | |
|---|---|
| Against an independent EM in float64: the same taps, the same bikes, two half-years, a holiday week, a closure | 0.00%, 0.21%, 0.59%, 0.01%, 0.01% |
| Two half-years, against the column sums of `assign`, in another run | Equal to 0.01% |
| Change shown for the same taps, in two runs | 0.01% and 0.04% |
| Change shown for the same bikes, in two runs | 0.20% and 0.54%, where the weights moved by 5.8% and 3.8% |
| 149 million nonzeros, so sampled: the same input; the next week against `assign` | 0.82%; 0.69% |

The first row is the same on grids that also cut other modes. A report lists only changes over 5%.

**The limit:** a new pattern has no column, so its counts go to the earlier patterns most like it. It shows among the labels' changes, and in a low similarity if a search then takes it up.

## Whether to search at all

The same pass gives the earlier patterns' gain over the null model, for each count. The search is skipped unless that is 1% below the earlier result's own, or some mode's margins are
more than 0.02 from the earlier model's, in Hellinger's distance. A quiet week of a million riders had 0.013, and a closed station 0.046 or more.
If it does run, a trial must beat the earlier rows by 1% to replace them, in place of 0.05%. So all 32 components last through the seven quiet weeks, from seeds 0 and 1, with last fits of 0.455 and 0.454.
That gives up 0.002 to 0.004 of fit for names that analysts can follow.

The distance is not corrected for chance, so a small input always searches. One quiet week of `--kind neighbourhoods`, with 1,200 stations at rank 32:

| Riders | Nonzeros | Distance of the stations | Trials | Seconds in the search phase |
|---|---|---|---|---|
| 5,000 (seven weeks) | 0.37 million | 0.063 to 0.066 | 8 or 9 | 0.7 to 1.0 |
| 50,000 | 3.7 million | 0.019 | 0 | 0.4 |
| 300,000 | 22 million | 0.008 | 0 | 0.3 |

That errs towards a needless search where one is cheap. The times are single runs on a busy machine, with the number of nodes that `fit` chose.

## Cost

On 64 machines with one core each and blocks of the full size, `Continue` took 0.8 s of a warm fit's 11.9 s. At 149 million nonzeros on four busy cores, the warm fit took 14.3 s against 15.3 s at 56597c8, in one run each.
A pass of `assign` over the whole tensor would have no sampling error. It was not built into the fit or timed there.

At full size the sample has 2% of the riders. By arithmetic, a component with a thousandth of them is then about 4% off, and Poisson noise alone would let the report list that. So each count now has
the standard error of Horvitz and Thompson, from the squares of its slices' counts, and a change must pass five deviations of both kinds.
