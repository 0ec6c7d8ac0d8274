# `predictive_fit` was far off on small dense tables, most of all under the Bernoulli losses

Status: fixed.
Cases: none

From the project's own measurements (`experiments/predictive_truth.py`). The figure is promised within 0.02, and `--rank A,B` chooses by it. It was up to 0.2 too low on 2,400 cells, up to 1.3 too high under `bernoulli-odds`, and -1 or anything else under `beta:0.2`.

**Causes.**

- Nothing measured the figure's own error. On 2,400 cells the noise of the data is about 0.02, and of four folds up to 0.09. Under `beta:0.2` a few cells decide it, and the true figure itself is often below -1.
- A missing cell is harder to predict than a second draw of it.
- Under `bernoulli-odds`, `predict_smoothed` took its prior and its margins from the weights, which near-certain cells blow up. It predicted far worse than the model that the nodes scored.

**Fix.** The last two are corrected. Each estimate has an error, and above 0.02 there is no figure, and the result says why. A rank without one first competed by a cautious bound, which [chose badly](a-rank-without-a-figure-paid-its-whole-error.md).
[The journal](../predictive-fit.md#a-figure-only-where-it-is-known) has the numbers for each change.

**What failed.** We first blamed the stand-in's short training. With 300 exchanges in place of 20, the errors under `bernoulli-odds` went from 0.95 and 0.53 to 0.80 and 0.46, and the change was not kept.

**Tests.** `tests/cli/test_figures_against_truth.py` and `tests/model/test_figure.py`.

**Cost.** Small tensors take more folds, and the smallest have no figure. Some that were within 0.02 lose theirs too.

**Left.** [About one figure in twenty](predictive-fit-can-still-miss-its-error.md) is still a little further off.
