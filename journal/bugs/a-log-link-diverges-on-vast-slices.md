# A log link diverges where a slice has far more cells than the tensor has nonzeros

Status: open.

**Found by** fitting real models to check [the sample's anchors](a-log-links-sample-misses-clusters.md).

**How it shows.** With 200 small clusters in four modes of 400, `poisson-log` at rank 12 had eight setbacks in 50 steps in one process. A real job of e85b66e had two and then converged. With 1,000 clusters in four modes of 2,000, a real job saved a fit of -2e120, and ended as `stopped` at -0.08. No real job was seen to say `converged` wrongly.

Three modes suffice, as independent testing of the fix (model-run) found. With 1,500 clusters in three modes of 3,000, a real job saved a fit of -7.7e7 and ended at 0.15, and e85b66e ended at -112. Both said `stopped`. In one process the fit is -8e15 after three steps, 0.21 after nine, and -6e14 after twelve.

**Cause,** in part. The model grows peaks on absent cells that no pool of draws meets, and the gauge's sample misses them too. So a wild center can be saved, and every setback returns to it.

| Tried, in one process | 200 clusters | 1,000 clusters | Noise in five modes of 2,000 |
|---|---|---|---|
| As it is | -4e16 | Endless setbacks | -27 |
| Pools eight times as large | 0.37 and 0.38, in three times the time | | |
| A momentum of 0.5, or halved at each drift | -4e16 | | |
| No momentum above 1,000 cells of a slice for each nonzero | 0.38 to 0.42, for ten seeds | -8e5 | -1e6 |

The last was built and taken out again, since it only moves the size at which this begins. A fix probably has to search for the model's peaks, and add them to the pools.

**Test.** `tests/model/test_log_link_on_vast_slices.py` is expected to fail.
