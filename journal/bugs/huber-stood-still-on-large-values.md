# `huber` said "converged" at the null model where values were far above its threshold

Status: fixed. The last part, on scattered values, is under "The zeros keep their kink".
Cases: fits-2

**Found by** independent testing of the fits (model-run). Four blocks with values near 1e9: status 0 and a fit of 0.000000, where the planted model has 0.920.

**Cause.** There were three. A step divides a slope that is clipped at `δ` by the squares' curvature, so it moves a cell by about `δ`. The stopping rule's floor was a part of the slice's sum of values, while the loss is only `δ` times that sum. And the zeros' gradient was the squares' closed form less a sampled remainder, so far beyond `δ` its noise was that of the squares.

**Fix.** The steps' threshold starts at the size of the values and is quartered at each plateau (`solvers/thresholds.py`). They are not precise, so the fit cannot end, until it is the user's. The size is the median, or what 12 entries of one slice all exceed, since outliers would lift a mean until the first steps were least squares. The floor is in the loss's own unit. And the closed form is weighed by the share of the slope that it predicts.

**What failed.** The continuation alone mended the blocks, and left sparse counts times 1,000 at 0.058, drifting down from 0.195. Weighing the closed form gave 0.219, and drawing the zeros by the model's size instead of its square 0.226. With every cell listed it is 0.231, so 2 to 8% stay lost to the sample, the most at 1e9. A slower continuation changed nothing, and 12 times the draws little.

The first version of the fix had a bug of its own. A refit of lost rows, or for the predictive fit, has a step of 1, and so kept the first threshold: its loss was 60% too high. A refit now comes all the way down by itself (`test_huber_refits_lost_rows_to_its_own_threshold`).

And an independent test (model-run) found that it lost all its patterns to 15% of gross outliers. The size was then the largest median of 8 entries of a slice, and among 1,500 slices some have five outliers in eight (`test_huber_keeps_its_patterns_among_many_gross_outliers`).

A second independent test (model-run) found that one slice of 1,500 that was all outliers, among 10% of scattered ones, made it lose all four patterns (likeness at most 0.2), where b34adea kept three or four. That slice passed for one in a unit of its own, and set the first threshold of its block. Now a slice's size does not count if more slices reach it by an outlier than throughout. On the real programs, three tensors keep 4, 4 and 3 patterns (likeness 0.86 to 1.00), with an error of 0.44, 0.31 and 1.04 on clean cells, against 1.9 to 3.4 before and 0.5 to 0.9 at b34adea.

Taking the size that a tenth of the slices reach mended that too, but left sparse blocks with 1 or 8 of 200 slices in a unit of 1e6 at a fit of 0.0002 and 0.0001, against 0.99 and 0.93. A threshold for each slice was not built: the wild slice would still outweigh the others in the shared modes' steps.

Those rules left two faults. A slice of outliers still passed for a large unit if no other slices had outliers of its size. And where 3 of a shared mode's 10 labels were in a unit of 1e6, it said "converged" at 0.800, 0.876 and 0.912, where the planted model has 0.921, 0.939 and 0.945.

**The fix that stands** removes the rules, and the question that they tried to answer. Each slice has a threshold of its own, and its loss is divided by as much as that is raised (`solvers/robust.py`). So a slope is never above the user's `2δ`: a wild slice does not outweigh the others after all, and one in a large unit moves as far as it must. A slice's size is four times the lower quartile of its magnitudes, each weighed by its labels' leverage, so that labels in a large unit decide it. And a dense block's rows had a floor of 1e-3 of the mean curvature, where a label in a unit of 1e6 has 1e-6. No curvature is sampled there, so the floor is gone.

On the real programs the mixed units now end at 0.926, 0.943 and 0.948. Beside a wild slice among 10% of outliers, 3, 4 and 4 patterns have a likeness above 0.95. In one process, six tensors each:

| Patterns of 24 with a likeness above 0.85 | b34adea | One threshold a block | One a slice |
|---|---|---|---|
| A wild slice alone | 12 | 0 | 14 |
| Among 10% of outliers | 17 | 19 | 23 |

With 15% of scattered outliers, 2 of 24 tensors lose a pattern under each of the three. The search sees little through so many, and training starts almost at random.

The median of a slice failed at 40% of outliers, since some slices then have more than half. The quartile itself, not times four, smoothed too little to leave a poor start: 3 of 6 tensors with 30 to 40% lost a pattern. Leverage by component, not by label, lets one spiked component give a single cell a quarter of the say.

**Raising hurt scattered counts**, as an independent test (model-run) found. On half of the real trips `huber:0.25` ended 4 to 9% below b34adea, after 305 to over 2,000 exchanges. Slices of plain 1s got a threshold of 16 `δ`, so the fit left the search's model for the squares' optimum, which is worse than zeros under the user's loss, and came back by small, noisy steps. Where zeros are sampled, a slice whose lower quartile is below 64 `δ` is now not raised (`NEAR`). On the real programs seeds 0 to 3 end at 0.0450, 0.0471, 0.0443 and 0.0435 after 72 to 548 exchanges, against 0.0432, 0.0446, 0.0416 and 0.0415 before, and 0.0452, 0.0467, 0.0452 and 0.0453 at b34adea. The rest looks like scatter among optima: in one process, seven seeds have a mean of 0.0448 (0.0437 to 0.0457), and b34adea 0.0449 (0.0425 to 0.0464). Not weighing the closed form gave 0.0452, but after half as many exchanges again. The test is `test_huber_on_scattered_counts_does_not_leave_for_the_squares_optimum`.

The limit is a trade-off. Sparse blocks that the model fits closely take 25, 95 and 200 exchanges unraised at 7, 27 and 53 `δ`, where raised they take 13, and reach the same fit. At 106 `δ` they have not converged after 300, and at 265 they are 15% short.

**In a large unit the fit was cut short.** Once the steps were at their least size, each round that noise made flat quartered the threshold, and a step moves a cell by about the threshold. So the fit froze, and seemed to rest. Now, where zeros are sampled, the threshold falls only near rest, or after 24 rounds that gain nothing (`_is_plateau` in `control/controller.py`). With values of 1e9 `δ`, in one process:

| The threshold falls after | Half of the real trips, rank 8 | Scattered counts | Exchanges on close-fitting blocks |
|---|---|---|---|
| One flat round, as before | 0.0162, converged | -0.038 | 25 |
| 3 rounds | 0.0174, converged | -0.015 | |
| Near rest only | 0.0089 after 1,000 | 0.0098 | 53 |
| Near rest, or 8 rounds | 0.0193 after 1,200 | 0.0048 | |
| Near rest, or 24 rounds | 0.0220, converged | 0.0090 | about 53 |

Of nine other fits, six gained and three were unchanged. The test is `test_huber_on_scattered_counts_in_a_large_unit_does_not_freeze_below_a_model_of_zeros`.

**Amounts of money ended at half of b34adea's fit**, as an independent test (model-run) found. On the real trips with lognormal amounts around 55 `δ`, five runs ended at 0.014 to 0.035, mostly after all 3,000 passes, against 0.0276. Sizes are measured again at each plateau and in each epoch, with leverages that have changed. Near the limit, 21 raised slices of 687 became 274, and the user's loss rose from 0.027 below the null model's to 0.06 above it. The controller took that for divergence. It went back to a saved version, perhaps the first, and halved every later step for good; and the new epoch measured the sizes again. Now, while a block's sampled steps have a raised threshold, only a loss of over twice the null model's is divergence (`WORSE_THAN_NULL` in `control/stationarity.py`). In one process, four seeds reach 0.035 to 0.037 within 900 exchanges, with no setback. On the real programs two seeds converge at 0.0367 and 0.0357, after 945 and 813 exchanges. The fall itself remains, and takes about 20 exchanges to undo. Never raising a slice gave much the same fit here (0.033 after 400 exchanges), but leaves larger values at the null model. The test is `test_a_threshold_that_is_raised_late_is_not_taken_for_divergence`.

At first that held for all imprecise steps, raised or not. An independent review (model-run) found that a small `--batch` then truly diverged unnoticed, and the model was saved: -0.02 after 10 s, for 0.039 before. So the blocks report it (`Report.softened`, one more field in wire 4). Where a threshold is raised, a divergence of less than twice the null model's loss still passes. The test is `test_hubers_loss_may_only_double_while_its_steps_follow_another`.

**What was still open.** Scattered counts of 64 `δ` or more were still raised, so the fit first fell below zero. It takes hundreds of exchanges to come back, and may end as `stopped`, or short of what a nearer threshold reaches: by about 10% on the real trips at 1e9 `δ`. Where there is next to nothing to explain, the last fix helps only in part. On the real programs two seeds of the scattered counts at 1e9 `δ` converge at 0.0035 and 0.0015 after over 2,000 exchanges, where about 0.011 can be reached. Before, they ended at -0.045 and 0.0051, and b34adea at 0. A job that is stopped early is therefore below b34adea's. One that ran on was above it in ten comparisons at 67 to 1,000 `δ`, over 600 or 3,000 exchanges, with 0.024 against 0.003 on the real trips at 200 `δ`. That is no rule: amounts near 64 `δ` ended far below it, as told above. Starting 16 times lower lessened the fall from -0.78 to -0.07, but ended lower on six of seven sparse fits of counts, and left one slice in a large unit at 0.86 of 0.99. With 64 times, or unraised, it was worse still. `test_huber_on_scattered_counts_does_not_leave_for_the_squares_optimum` is expected to fail at a `δ` of 0.005.

**Exact zeros are no cure.** The guess was that the sampled zeros made the fit rest short. On scattered counts at 1e9 `δ`, 300 x 40 x 60 at rank 4, one seed:

| Zeros, and when the threshold falls | Fit | Exchanges | Seconds |
|---|---|---|---|
| Sampled, near rest (the product) | 0.0091, at rest | 1,789 | 26 |
| Exact, at each flat round | 0.0088, at rest | 161 | 21 |
| Exact, near rest | 0.0106, cut off | 1,504 | 130 |

At 200 `δ` both kinds of zeros reached 0.0108. So it takes exact zeros and a slow fall together, at over five times the time, and only a small tensor has that choice. It was not built.
Such a rest now ends as `stopped`, with advice, where most cells are absent, the thresholds began 256 times higher, and under half is explained. That also stops fits which happen to be right, as the one at 200 `δ` may be.
The test is `test_a_rest_on_scattered_counts_far_above_the_threshold_is_not_called_converged`.
Independent testing (model-run) found that the advice was only an event, which `fit` never showed. It is now printed as a note, as is the one on giant labels (`test_fit_says_why_its_rest_is_not_called_converged`).

**The zeros keep their kink.** All the attempts above smoothed the zeros along with the nonzeros. A smoothed zero costs its square, so the model spread over absent cells, and a falling threshold could not gather it in again.
They also had the wrong yardstick. The 0.011 that "can be reached" was a poor optimum: the four heaviest fibres of that tensor alone explain 0.01625, at any `δ`.

Now a raised slice smooths only its nonzeros. Its zeros cost `2δ·|m|`, which the sum of the components' magnitudes bounds in closed form, so a step solves a lasso. Drawn cells that are past the kink count by their own slope, which corrects for components that cancel.
The search no longer hands over components that lie mostly on zeros, since the lasso would end them. It narrows them, and takes a fibre where that gains more. Scattered counts at 1e9 `δ`, 300 x 40 x 60 at rank 4, one seed, each change on top of the last:

| | Fit after one exchange | At rest | Exchanges |
|---|---|---|---|
| Before | Below zero | 0.0091 | 1,789 |
| The lasso, from narrowed components | 0.0070 | 0.0063 | 29 |
| Fibres too, chosen by pruning the squares (dropped: it merges them) | 0.0032 | 0.0041 | 43 |
| The kinks' slope in the scale's error, where it had been forgotten | 0.0032 | 0.0079 | 32 |
| Fibres chosen by their gain in magnitudes, and longer moves where a slice surely gains | 0.0162 | 0.0161 | 28 |

Four more tensors then ended 0.1 to 5.6% below their heaviest fibres, since the step and the threshold fell together. With full steps while it is raised they were at most 1.3% below, and with the threshold halved in place of quartered 0.002%, after about 50 exchanges.
The gauge took a ratio to the squares' closed form, whose rounding at 1e9 passed for divergence. It now uses the magnitudes wherever they are the closer bound.
On half of the real trips (bike, station, hour of the week) at rank 8 and 1e9 `δ`, the fit converges at 0.0316 after 193 exchanges, where 6a687fa has 0.0055 after 202. At 10 `δ`, before the last two changes, it had 0.0372 after 202 against 0.0382.
Slices are now raised from 8 `δ`. The controller's special plateau and its `stopped` verdict are gone, and so are the tests of those two. The test is `test_huber_converges_on_scattered_counts_and_explains_as_much_as_their_heaviest_fibres`, and the one that was expected to fail passes.

A lone slice of outliers still takes one to three of four components, as at b34adea. That is no fault of the steps: the loss is lower there (a fit of 0.49, against 0.29 for the planted model), so keeping the patterns would mean ending 40% short on purpose. It needs another loss, such as one that bounds a slice's term. It is [open](a-lone-slice-of-outliers-takes-components.md), and `test_a_lone_slice_of_outliers_takes_components_only_because_the_loss_is_lower_there` checks its cause.

**Test.** `test_huber_fits_values_far_above_its_threshold` in tests/model/test_magnitudes.py: sampled and listed, up to 1e30, and rows in mixed units. The others are in tests/model/test_huber_sizes.py.

**Cost.** One or two exchanges for each factor of 4 between the values and `δ`: 25 at 1e9, against 10 at 1. While any threshold is raised, each plateau costs one more walk over the nonzeros at rank 1. The suite's `few busy, huber` takes 23 to 55 exchanges, where one threshold a block took 84 to 135.
