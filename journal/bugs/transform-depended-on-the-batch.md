# Under a log link, `ElasticCP.transform` of a sample depended on the other samples

Status: fixed.
Cases: connectors-7a, connectors-7b

**Found by** independent testing of the connectors (model-run).

**How it showed.** A rider's weights, alone and among 120, differed by up to 45%.

**Cause.** `transform` ran a new job, whose prior took its center and its weight from that batch.

**Fix.** The estimator keeps the prior of the tensor that it fitted, and solves each sample by itself, by Newton's method in the client (`model/training/lone_slices.py`). With a ridge there is no such prior, and a job still does it.

At first two kinds still went through a job.

- **A sample whose cells times the rank exceed 16 million.** Now the fit chooses 262,144 cells that stand for all (`slice_cells.py`): the heaviest of its own, and a draw by the margins. A sample's nonzeros are added to them. On 1,000 x 168 cells at rank 6, a choice of 80,000 gave weights within 0.4% of the exact ones, and 10,000 within 4%. The job's own rows were 0.4% off.
- **An estimator that an earlier release pickled.** It has no tensor, so its prior comes from counts that are drawn from its model, with a fixed seed. In the test its weights are within 0.6% of the fitted ones.

Sending the prior with a job was not built. The job's draws and its stopping rule would still depend on the batch.

**Cost.** The client solves every sample, on one machine: 0.07 s each with 80,000 cells at rank 6. A pickle of large samples grows by 3 MB.

**Limits.** The prior is the fit's own [only where the samples are the longest mode](transform-of-wide-data-is-not-the-fitted-model.md).

**Tests.** `tests/cli/test_estimator_batches.py` and `tests/model/test_lone_slices.py`.
A second reading found that the fix had eased the large case: it chose nearly all cells, of a denser tensor, and let an empty sample hold 262 events. That case now allows 3, and holds 2.0. The first one, with 4,000 of 9,600 cells and its three bounds, is back in the second file, on a fit in one process. Its weights are 1.3% and 0.7% off for two seeds. One real job's were 3.5% off, which was [a bug](a-large-sparse-samples-weights-were-off.md).
