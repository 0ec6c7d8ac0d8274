# Under `huber`, a lone slice of outliers takes components

Status: a limit of the loss, for any solver. Its test now states that.

**How it shows.** One slice of values near 10,000 takes one to three of four components from the others.

**Why no step can mend it.** [The loss itself is lower there](huber-stood-still-on-large-values.md). A fit that kept the patterns would not be the optimum of the documented loss. It needs a new loss, which bounds a slice's term.

**Tried.** `experiments/bounded_slices.py` scales each slice to at most ten times the median's size, fits, and scales its row back. Three seeds, with up to 100 exchanges:

| | Median error | Fit | The audit's gain |
|---|---|---|---|
| As it is | 0.50, 0.47, 0.12 | 0.396, 0.472, 0.411 | 2.8%, 0.0%, 0.4% |
| Bounded | 0.020, 0.025, 0.022 | 0.328, 0.417, 0.408 | 24.5%, 1.1%, 1.0% |

That keeps the patterns. But it is worse by the loss that the user named, and fails the audit of "converged", so it was not kept.

**Test.** `test_a_lone_slice_of_outliers_takes_components_only_because_hubers_loss_is_lower_so` in tests/model/test_open_fits.py shows that the fit's loss is below the planted model's, and that the patterns are found without that slice.
