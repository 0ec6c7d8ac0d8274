# Under `bernoulli-odds`, `predict_smoothed` predicts badly on a sparse tensor with near-certain boxes

Status: open.
Cases: none

**Found** while [measuring the predictive fit on boxes](held-cells-were-a-fibre-or-a-zero.md). On fresh draws the smoothed model had 0.80 and 0.36, where the fit was 0.94. Neither result had a `predictive_fit`. `predict` is not affected.

**Cause.** The smoothing mixes in 3% of the product of the model's own margins. Odds that have run away are nearly all of those, and make the cells between the boxes likely.

**Not tried,** for lack of time. A dense tensor's odds are now smoothed as chances. A sparse one needs its true margins for that, which a result does not hold, and the nodes sum its absent cells as a CP model.

**Test,** expected to fail: the sparse form in `tests/client/test_smoothed_odds.py`.
