# Under `bernoulli-odds`, `predict_smoothed` predicted badly on a sparse tensor with near-certain boxes

Status: fixed.
Cases: none

**Found** while [measuring the predictive fit on boxes](held-cells-were-a-fibre-or-a-zero.md). On fresh draws the smoothed model had 0.80 and 0.36, where the fit was 0.94. `predict` was not affected.

**Cause.** The smoothing mixes in 3% of the product of the model's own margins. Odds that have run away are nearly all of those, and made the cells between the boxes likely.

**Fix.** In those margins no component counts for more than the tensor's nonzeros, and nor do all together. We had thought that this needs the true margins, which a result lacks.

| Real jobs on eight boxes | `fit` | True figure before | Now |
|---|---|---|---|
| Certain | 0.994 | 0.815 | 0.986 |
| A chance of 0.995 | 0.973 | 0.501 | 0.967 |
| Certain, among stray ones | 0.897 | 0.409 | 0.876 |
| 0.9, among stray ones | 0.838 | 0.773 | 0.806 |

**Two more faults showed,** since `predictive_fit` was then 0.878 for that 0.967. The sample of absent cells had a standard error of 0.05 there, which the figure's error left out. It is now counted, under every loss.
And a held 1 in a box became a 0, as if it were one event of many, which cost 0.05. It is now filled, as a box's cell is under other losses. Such boxes mostly have no figure.

**Tests.** `tests/client/test_smoothed_odds.py`, and `test_near_certain_boxes_predict_well_and_have_no_wrong_figure` in `tests/cli/test_figures_against_truth.py`.

**Cost.** Three tensors without runaway odds predict 0.000 to 0.004 worse.
