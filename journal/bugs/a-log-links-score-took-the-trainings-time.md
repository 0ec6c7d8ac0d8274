# A log link's score took the training's time

Status: fixed before it was released.

**Found by** independent testing of the fix (model-run).

**How it showed.** With 2,382 nonzeros in 300 clusters of 600 x 600 x 600 cells, `poisson-log` at rank 12 made 3 to 6 exchanges under a limit of 10 s, and ended after up to 43 s. With a limit of 60 s it said `stalled`.

**Cause.** A rough model's score takes [up to 16 further samples](../summing-the-heavy-cells.md), and under a log link each draw is weighed against 512 anchors. That is about 10 s a block. Scores and periods shared a node's two turns, so the scores of a version and of the predictive fit's stand-in left the training none.

**Fix.** Scores have two turns of their own (`turns.py`), whatever makes them slow. A log link takes at most four further samples.

| Seed, one run each on two nodes | Before | Now | e85b66e |
|---|---|---|---|
| 0 | 43 s, 3 exchanges, a fit of 0.22 | 20 s, 37, 0.41 | 12 s, 5, 0.23 |
| 1 | 31 s, 6, 0.08 | 14 s, 62, 0.74 | 11 s, 57, 0.71 |

The outer columns are the tester's. Training now ends at 11 s with both seeds, and the rest is the final save.

**A wrong guess.** Reading blamed the sum over all cells that more anchors allow. A profile had 276 of the scores' 286 samples in the draws, and no logged score took more anchors.

**Cost.** A rough log link's standard error can be twice that of 16 samples. Four threads of a node can now want the interpreter at once, where two could.

**Test.** `tests/model/test_score_costs.py`.
