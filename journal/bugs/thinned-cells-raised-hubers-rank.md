# Thinned cells raised the rank that `huber` kept

Status: fixed.
Cases: none

**Found by** trying what [an earlier entry](huber-filled-in-counts-too-low.md) had left (model-run). In a table of rank 3, four of 12 stations had a weight of 1/8. Of the ranks 2, 3 and 5, five of eight draws kept 5.

**Cause.** The folds fitted and scored a cell as `w·f(x/w, m)`, while the job's own loss is `f(x, w·m)/w`.

**Fix.** They use the job's loss. All eight draws then kept rank 3, and those five fitted fresh data better by 0.005 to 0.023.

**Not reproduced.** The scale of the predictive fit still has the old weights, but none of these fits gave a predictive fit.

**Tests.** `test_thinned_stations_do_not_raise_the_rank_that_huber_keeps` in `tests/cli/test_small_shares.py`. The test of the sweeps' optimum in `tests/model/test_ranking.py` had the old loss for `huber`, and now has the documented one at the same tolerance.
