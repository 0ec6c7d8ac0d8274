# Under a log link, `predictive_fit` was 0.1 to 0.4 too low on real trips

Status: fixed.
Cases: none

**Found** while measuring time limits: a year of trips at rank 4 had a fit of 0.195 and a figure of -0.087. On a random half of them, against the other half, it was 0.08 to 0.40 too low under both log links, with a standard error below 0.01.

**Cause.** A slice was refitted without its held entries from the mean slice's row, in one refit. Where slices differ in size that ends far short, and the shortfall was counted as optimism. The planted tensors had slices of one size.

**Fix.** It starts from the slice's own level, as a job's does, and is refitted twice.

| Start, refits, compared with | Worst of four on trips | Worst of six planted |
|---|---|---|
| The mean row, 1, the job's rows (before) | -0.402 | +0.023 |
| The mean row, 1, a like refit with the entries | +0.010 | +0.038 |
| The level, 1, the job's rows | 0.004 | +0.027 |
| **The level, 2, the job's rows** | +0.006 | +0.016 |
| The level, 2, a like refit | +0.005 | +0.016 |

The second row was our first guess. It hides the shortfall, and with it some of the true optimism.

**Test.** `test_a_log_link_is_not_blamed_for_slices_of_unlike_sizes` in `tests/model/test_held_out.py`.

**Cost.** One more refit of the sample for each version.
