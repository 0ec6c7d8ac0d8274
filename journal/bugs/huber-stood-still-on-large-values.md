# `huber` said "converged" at the null model where values were far above its threshold

Status: open in part.
Cases: fits-2

**Found by** independent testing of the fits (model-run). Four blocks with values near 1e9: status 0 and a fit of 0.000000, where the planted model has 0.920.

**Cause.** There were three. A step divides a slope that is clipped at `δ` by the squares' curvature, so it moves a cell by about `δ`. The stopping rule's floor was a part of the slice's sum of values, while the loss is only `δ` times that sum. And the zeros' gradient was the squares' closed form less a sampled remainder, so far beyond `δ` its noise was that of the squares.

**Fix.** The steps' threshold starts at the size of the values and is quartered at each plateau (`solvers/thresholds.py`). They are not precise, so the fit cannot end, until it is the user's. The size is the median, or what 12 entries of one slice all exceed, since outliers would lift a mean until the first steps were least squares. The floor is in the loss's own unit. And the closed form is weighed by the share of the slope that it predicts.

**What failed.** The continuation alone mended the blocks, and left sparse counts times 1,000 at 0.058, drifting down from 0.195. Weighing the closed form gave 0.219, and drawing the zeros by the model's size instead of its square 0.226. With every cell listed it is 0.231, so 2 to 8% stay lost to the sample, the most at 1e9. A slower continuation changed nothing, and 12 times the draws little.

The first version of the fix had a bug of its own. A refit of lost rows, or for the predictive fit, has a step of 1, and so kept the first threshold: its loss was 60% too high. A refit now comes all the way down by itself (`test_huber_refits_lost_rows_to_its_own_threshold`).

And an independent test (model-run) found that it lost all its patterns to 15% of gross outliers. The size was then the largest median of 8 entries of a slice, and among 1,500 slices some have five outliers in eight (`test_huber_keeps_its_patterns_among_many_gross_outliers`).

A second independent test (model-run) found that one slice of 1,500 that was all outliers, among 10% of scattered ones, made it lose all four patterns (likeness at most 0.2), where b34adea kept three or four. That slice passed for one in a unit of its own, and set the first threshold of its block. Now a slice's size does not count if more slices reach it by an outlier than throughout. On the real programs, three tensors keep 4, 4 and 3 patterns (likeness 0.86 to 1.00), with an error of 0.44, 0.31 and 1.04 on clean cells, against 1.9 to 3.4 before and 0.5 to 0.9 at b34adea.

Taking the size that a tenth of the slices reach mended that too, but left sparse blocks with 1 or 8 of 200 slices in a unit of 1e6 at a fit of 0.0002 and 0.0001, against 0.99 and 0.93. A threshold for each slice was not built: the wild slice would still outweigh the others in the shared modes' steps.

**Open.** Both have strict expected failures in tests/model/test_huber_sizes.py, beside the tests of the above.

- A slice of outliers still passes for a large unit if no other slices have outliers of its size. On two tensors no pattern kept a likeness above 0.56; b34adea kept one and two of four. The loss itself is lower where such a slice takes components, and 15 such slices took them in one run although the threshold ignored them.
- Where 3 of a shared mode's 10 labels are in a unit of 1e6, it says "converged" at 0.800, 0.876 and 0.912, and the planted model has 0.921, 0.939 and 0.945. The same test found it, and b34adea is only about a point better. By reading, the median and every slice's least entry are of the small unit, so there is no continuation. No fix was tried; measuring the size by the labels of every mode is the first to try.

**Test.** `test_huber_fits_values_far_above_its_threshold` in tests/model/test_magnitudes.py: sampled and listed, up to 1e30, and rows in mixed units.

**Cost.** One or two exchanges for each factor of 4 between the values and `δ`: 25 at 1e9, against 10 at 1.
