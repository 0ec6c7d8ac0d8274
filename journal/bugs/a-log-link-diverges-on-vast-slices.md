# A log link diverges where a slice has far more cells than the tensor has nonzeros

Status: fixed. [The default grid keeps slices whole](../fitting-only-what-is-right.md), and a grid that splits them ends as `stopped`. The rest of this page is as it was while the bug was open.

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

The last was built and taken out again, since it only moves the size at which this begins.

**Fix.** Where a slice has over a million cells, and more than the tensor has nonzeros, each step of the shared rows is checked first. Up to 1,024 slices climb to their peaks, a label at a time (`solvers/peaks.py`). A label's move is halved while it would raise one cell far above its slice's whole count.
After such a step the momentum starts from zero. Until it is back, the pools hold the peaks, and the slices' own steps keep under the same ceiling.

The fit after 40 steps, in one process:

| Design | 200 clusters | 1,500 in three modes | 1,000 in four |
|---|---|---|---|
| Peaks in the pools, our first guess | -4e7 to 0.36 | 0.32, after four setbacks | -6e30 |
| And a ceiling on the slices' steps | -0.14, 0.17 | -0.11 | -230 |
| That, with no momentum and a fifth of the largest step | 0.41, 0.42 | 0.31 | 0.25 |
| The shared step is checked, and shortened as a whole too; no momentum | 0.43, 0.43 | 0.32 | 0.31 |
| **Label by label, and the momentum returns** | 0.37 to 0.40, eight seeds | 0.45 | 0.28, 0.30 |

The last row had no setback. Its third step can still be as low as -9. Real jobs on four nodes with a limit of 25 s ended at 0.36 and 0.30 on the last two tensors, and saved nothing below 0.23.

**It also said `converged`.** In one process the 1,000 clusters converged at 0.004, and a split grid at 0.11. On that grid the gauge stood still at 4e107, since rates are capped. Such a rest now ends as `stopped`, with its reason.

**Open.** On a 2x2 grid one seed of four still diverges for good, and another swings. Before, both of two diverged. A block checks only its own cells, before the owners merge the slices' rows.

**Cost.** Ordinary riders in 5,000 x 1,200 x 168 x 9 converge at 0.535 after 381 steps, for 0.536 after 370, in a fifth more processor time. Without the momentum's return they ended at 0.529. These are single runs.

**Tests.** `tests/model/test_log_link_on_vast_slices.py`, whose last is expected to fail, and `test_a_loss_that_stands_still_because_it_overflowed_has_not_converged`.
