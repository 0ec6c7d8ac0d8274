# On clustered nonzeros the reported fit was far from the true one, and above 1

Status: fixed.
Cases: fits-1

**Found by** independent testing of the fits (model-run). With 19,000 nonzeros in 20 separate clusters of 160 million cells, `bernoulli-odds` reported a fit of 1.050 for 0.980, and `huber` 0.767 for 0.630. `verify` agreed, since it drew the same cells, and let a fit pass four standard errors above 1.

**Cause.** A loss is what all cells would cost if absent, plus a correction at each nonzero. The first term was sampled by the margins. A good model has nearly all of that cost on the clusters, which a million draws met about 150 times, and the correction then took the exact cost away again.

**Fix.** Three quarters of the draws follow the model (`scoring/guides.py`). An estimate is never put below the saturated loss, a tensor that is half full is summed exactly, and `verify` fails any fit above 1. A job and its result say which sample they have (`sampling`), so what earlier releases stored is scored and verified as before. [The design](../sampling-the-zeros.md) has the options and their numbers.

**Test.** tests/model/test_sampled_zeros.py, and `test_parts_find_the_same_sample` in tests/client/test_sampled_results.py. On the real programs, the largest error of six reported fits is now 0.0001.

**Cost.** Scoring a version of those tensors takes 0.25 to 0.5 core-seconds where it took 0.2 to 0.6, and about twice as long as before under a log link. Versions are no longer scored on the very same cells. `verify` allows a tenth of the standard error, which is still far less than the old error itself. A part of a log link's verification holds the row numbers of some cells.
