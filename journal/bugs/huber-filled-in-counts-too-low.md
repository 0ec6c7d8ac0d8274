# `huber` filled in sparse counts too low

Status: fixed.

**Found by** independent testing (model-run). Stations that were observed for 5/8 of the time came out 12 to 24% below the fit of the complete data.

**Cause.** The loss, and not the solver. A cell of weight `w` cost `w·f(x/w, m)`. That scales a lone count of 1 up to `1/w`, and then clips it as an outlier, while the zeros pull as before.

**Fix.** The threshold is for what was observed: a cell costs `f(x, w·m)/w`. Within `δ` that is the same loss as before.

**Options.** For Poisson counts, the expected optimum under each form can be solved for exactly. Here it is over that of the complete data, at a `δ` of 1:

| Mean count | Weight | As before | `f(x, w·m)/w` | That for nonzeros alone |
|---|---|---|---|---|
| 0.05 | 5/8 | 0.65 | 1.01 | 1.01 |
| 0.24 | 5/8 | 0.74 | 1.03 | 1.03 |
| 1.5 | 5/8 | 0.87 | 0.93 | 1.15 |
| 8 | 5/8 | 0.98 | 0.99 | 0.99 |
| 0.05 | 1/8 | 0.13 | 1.02 | 1.02 |
| 0.24 | 1/8 | 0.14 | 1.08 | 1.08 |
| 1.5 | 1/8 | 0.15 | 1.01 | 2.52 |
| 8 | 1/8 | 0.99 | 0.88 | 1.43 |

The last form would have left the sampled zeros as they were, and was the first guess. No form is exact: a robust mean depends on the counts' skew, which thinning changes.
With a `δ` of 0.25 the estimate is nearly a median, and the chosen form gave 0.35 to 1.23 at a mean of 1.5, and 0.90 to 0.99 at the other means.
The folds that choose a rank [now weigh cells so too](thinned-cells-raised-hubers-rank.md).

**Test.** `test_sparse_counts_are_filled_in_to_the_level_of_the_complete_data`.
