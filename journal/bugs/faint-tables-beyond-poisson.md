# A fit said "converged" far short on a faint table with a ridge or under `gamma`, and beside a giant slice

Status: fixed. [Hubs](../hubs.md) ends what is called open below, and its expected failures pass.
Cases: fits-12 (other forms)

**Found** while [mending it for `poisson`](faint-tables-converged-at-the-null-model.md), by trying other losses and scales. An independent test (model-run) found the giant slice.

| Tensor | Before | After | Planted |
|---|---|---|---|
| Mean 1e7, patterns 5% apart, `gamma` | 0.22 | 0.912 | 0.903 |
| The same, `beta` and `negative-binomial` | 0.82 and 0.86, `stopped` | 0.931 and 0.912 | 0.926 and 0.903 |
| Mean 1e11, 0.5% apart, `poisson` | 0.88 | 0.950 | 0.945 |
| Mean 1e13, 0.2% apart | -4.6 | 0.980 | 0.980 |
| One slice with 1,000 times the others' counts, three seeds | 0.51, 0.37, 0.21 | 0.60, 0.58, 0.55 | 0.59, 0.56, 0.54 |
| Ten slices with 20 times in all | 0.45 | 0.59 | 0.58 |

**Causes and fixes.**

- Only Poisson without a ridge had the solver. Near a fitted cell each of the non-negative losses is a square, weighed by a power of the model, and that power can be read off the loss (`faint.power_of`). So the alternating trial now serves them all, with the penalty in its equations, and `solvers/faint_steps.py` gives their slices' rows a Newton step. `gamma` and `rayleigh` get a searcher, which declines a tensor that is not faint.
- Below 1e-9 for each count, the guess was that float32 values and rows were the limit. They were not: least squares on the search's own rows reached the planted fit. The Newton step took its gradient as a float32 sum of ratios less the exposure, and the error of that, over the Hessian's small eigenvalues, was larger than the step. It now sums the residuals. This also mended most of `predictive_fit` on faint tables, which had been as low as -0.2 for 0.98.
- Where blocks share the slices, their rows had only EM, and at 1e11 rested at 0.10. They now start from the mean of the blocks' own optima.
- A warm start counted the earlier patterns with the float32 kernel, whose error of 1e-7 for each count was more than their gain. It now uses the Newton steps too. With another BLAS kernel its test still failed: a column whose sum was rounded to below 1 passed for one that had lost a label.
- A giant slice reaches the search in pieces of single events. The guess was that it diluted the heat. In fact the pieces' noise, at the giant's weight, was more than all the other slices had to explain. Where heavy slices outweigh the rest twelvefold, the search now scales them down to twice the rest.
- And the stopping rule's floor is 1e-4 of all counts, which a giant lifts above the whole gain: at a million times the others, fits ended at 0.51 of 0.59 even after a good search. The gauge is now in float64 whenever the loss for each count is faint, even if most slices are not.

**What failed.** Capping each giant alone left ten of them at 0.33. Capping by the median slice, with no gate, took two thirds of the weight out of a tensor with Pareto sizes, and `test_samples_are_unbiased_however_uneven_the_slices` caught that; so did a gate of 6. With a gate of 30, ten slices with 20 times the others stayed at 0.45.

**The giants' fix had a bug of its own**, found by an independent test (model-run). Three busy slices with 15 to 50 times the others' counts and patterns of their own were scaled down too. The search then spent a low rank on the light slices, and the fit said "converged" up to 17% below b34adea. The gate asked how heavy the giants were, and not what they had to explain. Now they are scaled only if their deviance from the margins' product is at most a sixteenth of the other slices' (`search/giants.py`), which bounds what the scaling can hide. Giants with more keep their weight, as at b34adea. On the real programs, at 50 times and rank 4, three tensors went from 0.636, 0.658 and 0.722 to 0.735, 0.792 and 0.726, which is what plain EM reaches. The test is `test_busy_slices_keep_patterns_of_their_own`. It costs one walk over a block's nonzeros for each excerpt, only where heavy slices outweigh the rest twelvefold.

**That gate left a gap**, which an independent test (model-run) found. Giants that were 97 to 99.7% alike kept their weight, and at 200 to 10,000 times the others fits said "converged" at 0.32 to 0.66, for a planted 0.70 to 0.76. No one weight serves:

| Fit, by the giants' weight and their own part | In pieces | Scaled to 2 times | Whole | Whole, at most 120 times | Both ways |
|---|---|---|---|---|---|
| 50 times, all their own, rank 4 | 0.735 | 0.637 | 0.735 | 0.735 | 0.735 |
| 50 times, 10%, rank 9 | 0.641 | 0.644 | 0.719 | 0.719 | 0.709 |
| 1,000 times, 10%, rank 5 | 0.785 | 0.770 | 0.814 | 0.771 | 0.814 |
| 1,000 times, 2%, rank 9 | 0.567 | 0.756 | 0.754 | 0.708 | 0.758 |
| 10,000 times, 0.3%, rank 9 | 0.288 | 0.697 | 0.336 | 0.638 | 0.665 |

So such giants now come whole, if that takes no more entries than their pieces would. Each trial runs at their true weight and with them scaled down, and the loss at the true weight chooses (`search/searcher.py`). On the real programs the finder's four tensors end at 0.732, 0.770, 0.695 and 0.711, for a planted 0.723, 0.759, 0.696 and 0.696. Of 14 other tensors with giants, five gained, by up to 19%, and one lost 0.2%. A trial takes over twice as long on such tensors alone.

**On a grid that splits the slices, that made a bug**, found by an independent test (model-run). Each block judged the giants by its own entries. Where one saw a habit and another did not, they sent different visits, and the sample joined halves of different slices: 0.673 for 0.716. Now shared giants come whole whatever a block sees, and keep their weight if any block says so. On the real programs that tensor ends at 0.716 again, and one with giants of 300 times went from 0.707 to 0.755 in one process. It costs something where plain giants of 1,000 times are shared: of three such fits, two took as many or up to twice as many exchanges, and one ended 1.4% lower. Sending shared giants always in pieces avoided that, but left two tensors at 0.52 and 0.42, for 0.755 and 0.647. The test is `test_blocks_that_share_giants_may_differ_on_whether_they_are_plain`.

**From 1e8 times the others' counts**, a fit said "converged" up to 35% short, and at 1e11 times at 0.22 of 0.59. The guess was float32's rounding. In fact the search finds every pattern, and training loses them: EM bends them to mend the giant's error, and the giant's counts then hold them there. Without momentum 1e8 times was mended, but not 1e9. EM's pace is then truly nil, so the fit cannot go on. It now ends as `stopped` where a block has such giants and the null model leaves under 2e-7 for each count (`solvers/drowning.py`), even if the fit happens to be good. The first version took empty slices for dwarfed ones, and so refused tiny exact fits; the tests of input caught that. At 1e7 times, eight seeds converge within 1% of their best. `negative-binomial` is right up to 1e11 times, and `beta` was still far short when it was cut off after 150 exchanges.

**Beside a giant station**, a label of a shared mode that follows the margins, fits said "converged" at 0.37 for a planted 0.52 (1,000 times the others), and at 0.1 from a million times. An independent test (model-run) found that, and b34adea is worse. The guess was the search. But from the planted model, the first exchange fell to -14. Two things are measured against a private row's size, which is then the giant's: the floor that brings small entries back, and what the last refit drops as negligible. Where one label holds over 90% of the counts and the null model leaves under 0.1 for each, the floor now falls with the other labels' share, and nothing is dropped (`_lift` in `training/poisson.py`). On the real programs two seeds at 1,000 times end at 0.540, the optimum. Dropping the momentum, more Newton steps, and a refit before training did not help.

At 10,000 times two of three fits were still 4 and 10% below the planted model, and at a million times all were far short. So a fit now ends as `stopped` where the other labels hold under 3e-4 of the counts, are not faint, and have more to explain than the giant (`solvers/drowning.py`). An event says why, as it now does beside giant slices. On 24 ordinary tensors with a hub of 15 to 10,000 times the rest, no fit, verdict or count of exchanges changed. The tests are `test_training_keeps_the_patterns_beside_a_giant_station` and `test_a_station_drowns_the_others_only_if_it_is_vast_and_has_less_to_explain`.

That rule took plain noise for something to explain, as an independent review (model-run) found: beside a fare with 99.99% of the counts, two fits at their optimum ended as `stopped`. Whole counts must now also stand three deviations out of their noise, by Pearson's statistic, and both converge on the real programs. Fractions tell nothing of their noise, so they still stop. So does a right fit beside such a label whose others do have patterns. The test is `test_a_vast_label_does_not_drown_others_that_hold_only_noise`.

The next review (model-run) found that patterns of ones then passed for noise: three fits said "converged" at 0.17 to 0.23, for a planted 0.26. Capped counts put the statistic below 0 whatever their pattern. So it must now be near 0 on both sides, and some count must exceed 1. Those fits end as `stopped` again. The cost is that noise so sparse that no cell repeats does too: on tables of pure noise, that verdict changed for 15 of 76 with 0.005 counts a cell, and for none of 224 with 0.05 to 3. The test is `test_patterns_of_capped_counts_beside_a_vast_label_do_not_pass_for_noise`.

**Open.** Beside such a station of 50 to 100 times the others, the annealing search misses patterns, and training does not always find them. Three of ten fits said "converged" 6 to 13% below the planted model, and the real programs 0.498 for 0.524, as at b34adea. `test_the_search_finds_every_pattern_beside_a_station_of_100_times_the_others` is expected to fail.

| Tried | Result | Why it is not in |
|---|---|---|
| Each trial also with the station scaled down (`experiments/lightened_label.patch`) | At 100 times one of three fits was mended and another spoilt. At 10,000 times all three beat the planted model. | No gain at 100 times, for two trials in place of one. |
| The alternating trial, where the null model leaves under 0.05 for each count | At 100 times five of five found every pattern. 50 times is outside that gate. | Its scores do not compare with annealing's, so ordinary tables with a hub would lose their search. That was not measured. |
| `stopped` from 50 times | Not built | Seven of those ten fits are right. |

Only `poisson` on a grid that leaves the slices whole has the lower floor. On a `--grid` that splits them, beside a station of 200 times all others, fits say "converged" at 0.24 to 0.35 for a planted 0.577, as an independent review (model-run) found; b34adea ends at 0.32. Floors 200 times lower, on the slices' rows and on all rows, gave 0.25 to 0.35, so they are not the cause, which is unknown. At 12 times such a grid is right, so `stopped` would need another guessed limit. `test_a_grid_that_splits_the_slices_keeps_the_patterns_beside_a_hub` is expected to fail. `assign` still drops entries below 1e-4 of a row, and was not tried beside such a station.

**Tests.** tests/model/test_faint_tables.py and tests/model/test_extreme_weights.py. The suite has the kinds `table, fainter` and `giant of 1,000 times`.

**Cost.** `gamma` and `rayleigh` gather the search's samples once, even where they then decline. On the suite's other 62 kinds, with three seeds, no fit changed in its fourth digit.

**The test for noise passed any table of zeros and ones,** whose statistic is always negative. A test of it (model-run) had three fits say "converged" 13 to 34% short beside a station of 100,000 times the others.
Counts pass for noise only if some are above 1 (`test_patterns_of_ones_beside_a_vast_label_are_not_taken_for_noise`). So a right fit of sparse noise beside such a label ends as `stopped`.
