# The predictive fit is an interval, ranks may tie, and `stability` is gone

**The problem.** Three figures claimed more than was measured. `stability` passed one varying component in thirteen. One `predictive_fit` in twenty was off by over 0.02. And a job always named one rank, by a rough estimate if it had no figure: one hurried choice in four lost over 0.02. Each had been tuned several times, and each page ended with an argument that no rule could make it true.

**The choice.**

- `stability` is deleted. `track` of several seeds measures what it guessed, and docs/results.md has the recipe.
- The predictive fit is a 95% interval, however wide. Before, an error over 0.02 gave no figure at all, so small tables now have one.
- There is none where only a fit afresh would show what the shared rows have overfitted, and the tensor is too large for one. The border is the one that already chose the method, so it needs no new constant.
- A rank is beaten only by an interval that lies wholly above its own, and of the unbeaten ones [the likeliest](#which-tied-rank-is-kept) is kept. A rank without an interval has its `fit` as its upper end. Without that, one lost measurement would keep rank 4, with a fit of 0.33, against a rank 16 that predicts 0.65.

`quick_merit`, `FAVOUR` and the scoring on shared held-out cells went with that ([their files](../experiments/removed-figures.md)). A job that had already ended keeps the rank that it ended on.

## Coverage

`experiments/predictive_coverage.py` fits three ranks to each table, in one process and on one block, under seven losses. A fifth each are small plain tables, small ones with heavy tails, sparse tensors, larger dense tables, and real bike trips. The truth is the gain on 5 or 29 further draws.

| Error | Seeds | Truths held |
|---|---|---|
| Two standard errors and the earlier allowances, with no cap | The first 98 | 270 of 294, 92% |
| **12% of the optimism in place of 8%, and 0.005 more** | The first 125, on which it was chosen | 365 of 375, 97% |
| The same | 200 to 329, new | 376 of 390, 96% |
| The same, with the further folds of a job of several ranks | 1000 to 1129, new | 381 of 390, 98% |

| The 780 new fits | Held, of 156 | Median width: alone, and among several ranks | Worst miss |
|---|---|---|---|
| Sparse | 156 | 0.08, 0.08 | None |
| Trips | 156 | 0.20, 0.13 | None |
| Larger dense | 150 | 0.04, 0.04 | 0.12 |
| Small plain | 149 | 0.19, 0.17 | 0.08 |
| Small, heavy tails | 146 | 0.34, 0.29 | 0.36 |

So heavy tails are at 94%, and a miss there can be large. No tensor had over 150,000 nonzeros, and grids that split slices were not in this sample.

## What the choice of a rank loses

| 130 new tables each | Winners named | Their worst loss | Undecided | Their mean loss | Over 0.02 | Worst |
|---|---|---|---|---|---|---|
| Folds as for one rank | 13 | 0 | 117 | 0.025 | 37 | 0.25 |
| **Up to ten folds a node** | 10 | 0 | 120 | 0.017 | 28 | 0.17 |

No named winner was wrong. But most choices on such small tables end undecided, often because a spare rank ties with the right one. A fit afresh used to stop at four folds if no number of them could bring its error below 0.02. Ranks that were 0.2 apart then tied, so a job of several ranks now goes on.

**The cost.** The rank that is kept is worse than before on small tables: scoring on shared cells lost 0.003 on average, on other tables of these kinds, though it named a wrong winner in one choice of 30. Of six patterns on a few labels under `gaussian`, ranks 3 and 6 now tie at 0.034 to 0.066 and 0.063 to 0.112, where rank 6 used to be kept.
An interval of the difference between two ranks, on the same cells, would decide more. It was not built: [an earlier trial](bugs/the-wrong-rank-can-be-kept.md) of it still named one wrong winner in 100 tables, and it would have needed a coverage of its own for each loss.

**Wrong guess.** We expected the misses on tables with heavy tails. By count, the worst were the larger dense tables, at 82%: their intervals were 0.02 wide, and many missed by under 0.005. Hence the constant.

## Which tied rank is kept

Keeping the smallest, as above, was a known bug (K19). These are the losses in predictive fit, on tables that ended in a tie. The rule was chosen on the first set.

| The rank that is kept | 183 ties: mean | Over 0.02 | Worst | 90 new ones: mean | Over 0.02 | Worst |
|---|---|---|---|---|---|---|
| The smallest | 0.019 | 50 | 0.24 | 0.017 | 19 | 0.23 |
| The best middle | 0.012 | 22 | 0.30 | 0.015 | 13 | 0.21 |
| The best lower end | 0.008 | 18 | 0.23 | 0.008 | 8 | 0.18 |
| The best point a quarter of the way up | 0.004 | 14 | 0.13 | 0.011 | 9 | 0.21 |
| **The smallest whose middle reaches that point** | 0.004 | 12 | 0.07 | 0.007 | 7 | 0.18 |

The best middle was the proposed remedy. But a rank that fits outliers has a wide interval with a flattering middle, and the tests of that case failed or would have. The last rule passes them, and leaves a near tie to the smaller rank. If a tied rank has no interval, the smallest is kept. The job still says "cannot tell".

## Cases that the manual leaves out

- There is no interval for a large tensor with several long modes. Under `poisson`, that means over 2 million nonzeros, but fewer than 40 for each number in the factors of all modes but the longest. The limits are 500,000 and 100 under the other losses, and 50,000 and 40 for a dense table.
- Where the measurement takes over 15 s, or time is out, it uses a smaller sample and the interval is wider.
- A rank without an interval beats no other, and is beaten only by an interval that lies above its `fit`.
- In 780 fits of planted tables and real trips, the interval contained the score on fresh data in 97%. On small tables with heavy tails that was 94%, and one miss was by 0.36.
- There is no interval with `--fix`, or if the time limit cuts the measurement short. Where a tensor is too large for one, a lower rank may have one.
