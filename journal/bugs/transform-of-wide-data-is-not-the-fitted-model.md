# Under a log link, `transform` was not the fitted model where the samples are not the longest mode

Status: fixed.

**Found by** independent testing of [the fix for batches](transform-depended-on-the-batch.md) (model-run). e85b66e has it too.

**How it showed.** On converged fits of n x 800 x 6 counts, the fitted samples' weights were off by 14% for 20 samples and 9% for 60. An empty sample held 12 events beside the 20.

**Cause.** A job puts its prior on the slices of the longest mode. `lone_slices.py` always put it on the samples, and so solved another problem.

**Fix.** The estimator keeps the job's own prior. With every slice's mean and variance held still, that is a quadratic in one sample's row, weighed by the sample's total (`training/lone_priors.py`). A fitted row is its optimum.

Five real fits of 20 to 400 samples, under both log links and with two or three modes, are now off by at most 0.09%. Without the fitted tensor, as in an earlier release's pickle, they are off by at most 1.0%.
An empty sample holds 0.2 to 2.4 events there, where the others have about 75. It is pulled toward half an event, but the components of a wide fit need not contain a constant.

**Beside it.** Where chosen cells stand for a large sample, one sample of nine events was 16% off, and failed a test on one processor. Its model peaks at mixtures of its own labels, where a drawn cell stood for several. Those mixtures now stand for themselves. Adding only the cells that a search for peaks found changed nothing.

**Tests.** All three of `tests/model/test_lone_slices.py`.

**Cost.** A large sample is solved on up to twice as many cells.
