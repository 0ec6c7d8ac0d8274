# `beta` did not converge on eight large, very sparse modes

Status: fixed.
Cases: fits-5 (its last remark)

**Found by** independent testing of the fits (model-run), once: 20,000 nonzeros in 8 modes of 2,000 labels failed as diverging. With four planted patterns the fit went to -1,100, and on random cells to -1,900.

**Cause.** The model there is near 1e-22 of the values. Under a beta of 0.5 a nonzero's fall is then 1e33, which the steps cut off at 1e28, and the rows met their floor of 1e-25.

**Fix.** The loss is homogeneous, so the steps may choose their unit. Below a density of 1e-8 and a beta of 1 they take one that is as much smaller, and multiply all slopes by the same factor (`units.thinning`). Other tensors are untouched. On the real programs the planted tensor converges at 0.975 in 4 s, and random cells at 0.64.

**What failed.** The smaller unit alone gave 0.966 and then eight setbacks. A drawn cell stands for 1e24 others, and its rise for a small entry overflowed float32.

**What is left.** On random cells the fit [drifted down](beta-drifts-down-on-sparse-noise.md) from its best, also on five modes (0.443 to 0.431). We guessed that dividing by a sampled rise was a bias. At a beta of 0.2 the planted tensor reaches 0.999, but with eight setbacks.

**Test.** The two tests of `beta` in tests/model/test_extreme_weights.py.

**Cost.** One more multiplication for each cell, on such tensors only.
