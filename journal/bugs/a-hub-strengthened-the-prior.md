# A hub made the log links' prior flatten the other stations

Status: fixed before it was released.

**Found by** independent testing (model-run), with `poisson-log` at rank 8 on 900 x 33 x 18 counts. Each cell has the fit and that on a second draw, from one run.

| The hub, over all other counts | 6a687fa | With the prior | Now |
|---|---|---|---|
| 80 times | 0.754, 0.724 | 0.716, 0.693, "converged" | 0.746, 0.717 |
| 200 times | 0.561, 0.500 | 0.433, 0.395, stopped after 25 s | 0.558, 0.501 |

**Cause.** On sparse data the prior took the mean nonzero for one event. These hubs raise that mean to about 70 and 170, while the other stations' events still count 1.

**Fix.** The unit is at most twice the block's least value, or 2 if that is more. Counts with a mean nonzero of up to 2 keep their prior, also in a larger unit.
Amounts whose least is far below their mean get a weaker one, and so come nearer to the bare loss.
Values below 1 beside a hub kept too strong a one. Now the lower quartile of the values takes the place of that 1, if it is less. In hundredths, the test's tensor has 0.504 where the bare loss has 0.505 (tests/model/test_prior_of_small_values.py). Counts are untouched. Two new tensors of the first shape, in thousandths, had 0.587 and 0.563 after 150 exchanges in one process. As counts they had 0.595 and 0.538, and under the bare loss 0.608 and 0.579.

**Test.** `test_a_hub_does_not_make_it_flatten_the_other_stations` has 0.486 with the fix and 0.381 without, where the bare loss has 0.487.
