# Of several ranks, the wrong one can be kept

Status: fixed. [A rank wins only if the intervals are apart](../intervals-only.md), and a tie is said to be one. The rest of this page is as it was while the bug was open.

**How it shows.** On small tables, [7 of 210 pairs](../choosing-the-rank.md) lose over 0.02 of the fit on a second draw. It is worse on tiny, overdispersed ones. Under `gaussian` on 20 x 8 x 6, rank 5 was kept in 8 of 14 seeds, and in 6 of those rank 1 predicted better by 0.05 to 0.21. Tables with one long mode can also lose [under a short time limit](a-hurried-stand-in-chose-the-rank.md).

**Cause.** A leak, which is mended, and the noise of one small draw. A prediction was clipped to the range of its labels' values, and those included the held-out cells. So a wild guess at an outlier was clipped to just the right value, which favoured the larger rank. The range is now that of the known cells.

On 60 such tiny tables, with the mean of 399 further draws as the truth:

| Rule | Mean loss | Too large a rank, by over 0.02 | Too small |
|---|---|---|---|
| With the leak | 0.037 | 18 | 4 |
| **Without it** | 0.025 | 12 | 4 |
| And each fold from a random start | 0.021 | 5 | 7 |
| Or the 0.75th power of the deviance | 0.019 | 8 | 5 |
| Both models scored on a whole second draw | 0.011 | 6 | 4 |

On 50 tables of `experiments/rank_choice.py` the fix changes no figure. The next two rows were not kept: a random start no longer scores the version's own optimum, and a lower power [gained nothing](../choosing-the-rank.md) on 105 tables.

`experiments/rank_margins.py` lets the larger rank win only by a margin, in standard errors of the folds' differences. On 100 such tables that trades one mistake for the other, so it was not kept either:

| Margin | Mean loss | Too large a rank, by over 0.02 | Too small |
|---|---|---|---|
| **None** | 0.021 | 14 | 6 |
| 0.5 | 0.016 | 7 | 11 |
| 1 | 0.016 | 6 | 14 |
| 2 | 0.015 | 1 | 17 |

**No rule can end it.** The last row has twice the data that any job has, and still errs in one table of six. Under heavy tails, a few cells decide which rank seems better.

**Test.** `test_the_rank_that_is_kept_predicts_a_second_draw_as_well` in tests/model/test_open_fits.py is expected to fail.
