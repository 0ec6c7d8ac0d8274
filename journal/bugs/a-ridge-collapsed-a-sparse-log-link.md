# With a ridge, a log link on sparse data "converged" at several times a constant model's objective

Status: fixed.
Cases: ridge_collapses.py

Found by independent testing of the changes to the log links (model-run). `poisson-log` at rank 8 on 1500 x 165 x 44 ended with status 0 near the model that is 0 everywhere, with equal weights.
b34adea did so too. The start from a Poisson trial was suspected, since the commit before it had ended lower and as `stopped`. It is not the cause: the tests show the collapse with no search at all.

**Cause.** The sparse steps took a slice's rates to add up to its count. A ridge pulls every rate toward 1, so at the optimum they can be hundreds of times more. That had three effects.

- Every slice counted as hot, and was moved toward its level row up to 20 times at each visit.
- The level row was solved with the ridge in a Hessian of curvature 1, which made it nearly 0. So cooling took each slice to a rate of 1 in every cell, where it was hotter still.
- The count stood in for the curvature, which was then far too small.

The cooling undid each step, so the objective stood still, and that passed for rest. The last check, for a rest below the null model, was off with a ridge.

**Fix.** `LogLinkSteps._level` finds each slice's best constant under the penalty, and the sum of its rates there. That sum decides the level row, what is hot, and the curvature. Without a ridge the steps are as before.
And `is_clearly_short` holds a log link's final objective, with a ridge, against the best constant's. One that is over 1% worse ends as `stopped`.

| Ridge | Before | Now | The best constant |
|---|---|---|---|
| 0.01 | 3,660,000 | 492,044 | 496,191 |
| 0.1 | 10,100,000 | 1,789,310 | 1,784,752 |
| 1 | 10,800,000 | 5,279,471 | 5,267,254 |

All three converge in about 20 s on one core, the last two 0.2 to 0.3% above the constant. Their `fit` is still negative (-1, -6 and -30), and rightly: the penalty is on every cell's logarithm, so such ridges are far too large for sparse data.

**Test.** `tests/model/test_ridged_log_links.py` sums the objective over every cell, under both links and on three grids. The four cases with values of 1 were 1.13 to 3.3 times the constant's before.

**Cost.** With a ridge, a few more small solves for each chunk. Not timed.
