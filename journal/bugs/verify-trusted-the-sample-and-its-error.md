# `verify` never checked `standard_error`, and could not see the error of the job's sample

Status: fixed.
Cases: none

**Found by** independent reading of the promises (model-run). A result with any `standard_error` passed. So did one whose sample missed the cells where its model is large, since `verify` drew the same sample.

**Cause.** The same sample is needed to compare the loss to 1e-6, and nothing was compared beside it.

**Fix.** The standard error is compared with the recomputed one. The loss is also summed without the job's sample: over every cell up to 134 million, and otherwise from another seed. That needs only the factors, so it works from parts too.
A result fails if the sums are over six standard errors apart, and the fits over 0.001. Results of earlier releases, whose sample follows the margins, are judged as before.

**Tests.** `tests/client/test_sampling_error.py`. Its model has one costly cell that the sample misses.

**Cost.** One more sample, or a pass over up to 134 million cells, only where zeros were sampled.

**Left.** Above that size the second sample has the same guides, and may miss the same cells. The null loss's sample has no stated error, and is only drawn again.
