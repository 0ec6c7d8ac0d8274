# `negative-binomial` ended up to 19% short on large counts, or diverged

Status: fixed.
Cases: fits-4, fits-5

**Found by** independent testing of the fits (model-run). Blocks with a mean of 1e5 converged at 0.82, where the planted model has 0.996. Sparse counts times 1e6 failed as diverging.

**Cause.** The finder suspected the floor on entries, `LEAST_SHARE`. That was wrong: lowering it 10,000 times changes nothing. The sampled rise had a prior, of weight 0.01, that an absent cell's slope is that at zero. At odds of 1e5 the true slope is 1e-5 of that, so the prior was a thousand times the answer.

With it mended, counts that are no blocks still drifted down. At large odds every cell that the model reaches adds as much to the rise, and a sample in proportion to the model misses most of them. The stopping rule did not see the drift, since its floor was 1e-4 of the counts, while this loss grows with their logarithm. At 1e18 the floor was 4e11 times the loss.

**Fix.** The prior is the slope that the component would have alone. Where the mean nonzero's odds are above 30, `solvers/large_odds.py` draws by low powers of the model, uses no closed form, and bounds growth. The floor comes from `Loss.sensitivity`, and from the deviance.

| Fit | Before (with the prior mended) | 3 draws an entry | 8 |
|---|---|---|---|
| 11% full, times 1e6 | diverges | 0.3965 | 0.3970 |
| 0.05% full, times 30 | 0.650 | 0.640 | 0.650 |
| The same, times 1,000 | 0.362 | 0.791 | 0.802 |
| The same, times 1e8 | diverges | 0.912 | 0.918 |

It takes 12. Damping and shorter steps alone reached 0.29 on the first row.

**A bug of the fix.** The new prior first applied to `bernoulli-odds` too, and an independent test (model-run) found that it diverged on clustered ones, which had converged before. Its rise is over the absent cells alone, and a component's typical cell is a nonzero with huge odds, so nothing held an entry back. It has its old prior again (`test_bernoulli_odds_converges_where_the_ones_are_nearly_sure`).

**Test.** `test_the_negative_binomial_loss_fits_large_counts` and `..._counts_in_a_large_unit` in tests/model/test_magnitudes.py. At 1e17 the fit ends as `stopped`, 5% short after 150 exchanges: the optimum's entries span more than float32 does.

**Cost.** Such tensors draw 12 zeros for each nonzero, where they drew up to 2.

**That test later failed on another processor**, with 322 exchanges for at most 300. The fit was done after 20, and then jittered by 0.5% until the stopping rule had averaged that away.
Over half of the draws fell on nearly sure ones and were dropped, and the momentum kept the noise of the rest going. On six fits of four such tensors:

| Change | Exchanges | The test's fit |
|---|---|---|
| None | 17 to 322 | 0.7010 |
| A momentum of 0.8 | 13 to 146 | 0.7031 |
| Shorter steps of the slices | 16 to over 600 | 0.6977 |
| Ten times the prior, which cost another tensor 0.4% | 22 to 98 | 0.7041 |
| Four times the draws | 12 to 28 | 0.7043 |

So fine steps now divide their draws by the square of the share that is kept, up to fourfold. The six fits take 24 to 52 exchanges. Such a pass costs more, which was not timed.
