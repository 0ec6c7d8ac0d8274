# Under a log link, `transform` of a large, sparse sample could be 15% off

Status: fixed.
Cases: none

**Found by** [a second reading](../checking-the-datasets-fixes.md) of changed tests (model-run). The first case of [large samples](transform-depended-on-the-batch.md) had been restored only on a fit in one process. On a real job it failed.

**How it showed.** With 4,000 cells for 9,600, the weights of 120 samples were 2.6% off the fitted ones, and one sample's 15%. With every cell they were 0.4% off.

**Cause.** The cells were chosen once, by the whole tensor's margins. One sample's model is high elsewhere, where a few drawn cells stood for many.

**Fix.** Each sample is solved twice. The second time, its first model chooses the cells that stand for themselves, and gives half of the margins for the draw. It still depends on no other sample. The real job's weights are now 1.0% off, and the worst sample's 4.7%.

| Worst of 8 fits, against a solution on every cell | All samples | One sample |
|---|---|---|
| Before | 2.4% | 11.5% |
| Now | 0.9% | 4.1% |
| By the sample's margins alone | 0.6% | 2.2% |

The last was not kept, since the first cells miss most labels of a long mode. That guess is barely borne out: on 80,000 x 20 cells its worst sample was 0.36% off, against 0.29% now.

**Test.** The case `large and sparse` of `tests/cli/test_estimator_batches.py`.

**Cost.** A sample on 262,144 chosen cells takes 0.38 s for 0.08, in one run. On that long mode the error rose from 0.12% to 0.29%. Samples of under 16 million cells times the rank are solved as before.
