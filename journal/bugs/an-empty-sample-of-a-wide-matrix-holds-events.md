# `transform` gives an empty sample of a wide matrix many events

Status: a limit of the model, for any solver. Its test now states that.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it shows.** A matrix of 20 by 300 has about 250 events a sample. Under `poisson-log` at rank 4, an empty sample's row holds 16 events. In e85b66e it holds 26.

**Cause.** The fitted components cannot make a constant, so no row lowers all of a sample's rates at once. We had suspected the prior.

**Why `transform` cannot mend it.** A row's total is convex in the row. For this matrix its least value over all rows is 8.3 events, and 75 at rank 3. Where the least is 0, that is only approached without end, by the [extreme weights](an-empty-sample-got-extreme-weights.md) that were a bug of their own.

**Tried.** So the fit would have to change. `experiments/constant_component_for_empty_samples.py` refits the matrix with one component held constant, and for comparison with all free.

| Seed, rank | The product's fit, and an empty sample's events | All free | One constant |
|---|---|---|---|
| 1, 3 | 0.547, 76 | 0.539, 79 | 0.366, 0.36 |
| 1, 4 | 0.605, 16 | 0.595, 21 | 0.557, 0.31 |
| 2, 4 | 0.597, 12 | 0.587, 11 | 0.543, 0.32 |
| 1, 6 | 0.698, 10 | 0.683, 13 | 0.651, 0.29 |

That mends the empty sample, but every real one loses: the fit falls by 0.03 to 0.17, and is no longer the best of its rank. It was not taken.

**Test.** The last in `tests/model/test_lone_slices.py` finds the least total of any row by Newton's method, and holds `transform` within 2.5 times that.
