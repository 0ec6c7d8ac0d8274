# Under a log link, `ElasticCP.transform` of a sample depended on the other samples

Status: open. It is fixed unless a sample's cells times the rank exceed 16 million.
Cases: connectors-7a, connectors-7b

**Found by** independent testing of the connectors (model-run).

**How it showed.** A rider's weights, alone and among 120, differed by up to 45%.

**Cause.** `transform` ran a new job, whose prior took its center and its weight from that batch.

**Fix.** The estimator keeps the prior of the tensor that it fitted, and solves each sample by itself, by Newton's method in the client (`model/training/lone_slices.py`). With a ridge there is no such prior, and a job still does it.
Sending the prior with the job would serve every size. It needs the fit's margins in the result and in the job, and was not built.

**Cost.** The client visits every cell of each sample, on one machine.

**Open.** Larger samples, and an estimator that an earlier release pickled, still go through a job.

**Test.** `tests/cli/test_estimator_batches.py`, with an expected failure for large samples.
