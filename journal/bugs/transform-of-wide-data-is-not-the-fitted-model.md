# Under a log link, `transform` is not the fitted model where the samples are not the longest mode

Status: open. e85b66e has it too.

**Found by** independent testing of [the fix for batches](transform-depended-on-the-batch.md) (model-run).

**How it shows.** On converged fits of n x 800 x 6 counts, the fitted samples' weights are off by 14% for 20 samples and 9% for 60. With 900 they agree. The 20 get a fit of 0.46 for 0.51. In two unconverged fits of 100 x 12,000 x 168 x 9, samples held 40 to 48 of their 75 events.
An empty sample, which should hold half an event, holds 12 beside the 20 samples, and 2.0 beside 24 x 210 x 120.

**Likely cause.** A job puts its prior on the rows of the longest mode. `lone_slices.py` always puts it on the samples' rows, and so solves another problem.

**Ruled out.** The choice of cells: the 14%, the 12 and the 2.0 are all from sums over every cell.

**No fix was built.** The job's prior couples all samples, through each long slice's variance. A lone sample would need that prior with the fitted samples held still.

**Test.** Two of `tests/model/test_lone_slices.py` are expected to fail.
