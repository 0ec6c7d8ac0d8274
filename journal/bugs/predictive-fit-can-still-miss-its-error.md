# A `predictive_fit` that is given can still be 0.02 to 0.04 off

Status: fixed. [Only an interval is given](../intervals-only.md). The rest of this page is as it was while the bug was open.
Cases: pages-9 (single weeks)

From [the project's own measurements](../predictive-fit.md#a-figure-only-where-it-is-known): 6 of 118 figures on new seeds, and 2 of 12 sparse weeks at rank 16, the worst by 0.034.
Earlier, shuffled tensors with several long modes and over 2 million nonzeros were up to 0.042 too high; that was not measured again.

**Cause.** The stated error is two standard errors, so one figure in twenty lies beyond it. The folds' models share their data, so the standard error is also too small where a fit follows much noise.
On the large tensors no fit afresh is affordable, and no local step undoes a choice of optimum.

**Tried.** More folds left the worst week where it was: 0.027 low with 4, and 0.036 with 9 others. So the rest is probably the draw of the data.
Three standard errors would leave such a week without a figure, though half of them are within 0.01.

**The interval was too narrow, and is mended.** Real fits of five shapes under five losses, at the planted rank and twice that, were held against 11 further draws. The 95% interval missed 13 of 124 truths. All were among the 85 sparse tensors.
It now widens by 8% of the optimism, up to 0.02 on each side. On two new seeds it missed 1 of 83, by a figure that was 0.023 off. Without that cap a quarter of the figures would have been withheld, though all were within 0.02. The test is `test_the_interval_allows_for_what_the_folds_cannot_show`.

**Test,** expected to fail: `test_a_figure_is_given_only_if_it_cannot_be_off_by_chance`, in `tests/model/test_open_fits.py`.

No rule can end this altogether: the tensor is one draw, so any finite number of standard errors is sometimes exceeded, and each further one withholds right figures.

**Outliers.** Under `gaussian`, on 150 x 24 x 14 cells with Student's t noise at five times the planted rank, a figure was 0.023 too high.
A spare component fits an outlying cell through its shared rows, which no refit of the slices shows, and a fit afresh of such a table would outlast the job.

Under `beta`, on half a year of trips against one other half, a figure was 0.024 too high.

**A figure that equals `fit`** was a lead under `huber`. On large counts the optimism is smaller than its standard error, so its estimate can be negative, and the figure is then held to `fit`. In both such fits of 30 under `huber` it was within 0.001 of the truth.

The bias on faint tables [is mended](spare-components-inflated-the-predictive-fit.md).
