# Under a log link, the sample missed clusters that had no anchor

Status: fixed.

**How it showed.** The model peaks on a few cells of each cluster, and the sample found them from at most 512 nonzeros of a mean block. A cluster with none of those was missed, so the fit was too high, and `standard_error` did not show it.

**Fix** (`scoring/coverage.py`). The same hash picks 16 times as many nonzeros as witnesses. Each tells how often the sample would draw its cell. If over 0.001 of the deviance is likely to be out of reach, 4 or 16 times as many become anchors. What is still out of reach then is estimated from the witnesses: at least their own cells' cost, and likely that over their chance of being nonzero. The middle is added to the loss, and half the gap to its standard error.

The reported fit less the true one, with 32 anchors and 32,768 draws, which are a block's fewest:

| Clusters of 16 cells | Before, with a standard error of 0.0000 | Now | Its standard error |
|---|---|---|---|
| 200, full | 0.055 | 0.001 | 0.002 |
| 200, at a rate of 0.2 | 0.053 | 0.004 | 0.0005 |
| 200, at a rate of 1, in two blocks | 0.048 | 0.000 | 0.0004 |
| 1,000, full | 0.047 | -0.009 | 0.009 |
| 1,000, at a rate of 0.2 | 0.046 | 0.015 | 0.010 |
| 1,000, at a rate of 3 | 0.047 | 0.001 | 0.002 |

The second row's error is beyond its standard error. There 4% of the planted peaks hold no nonzero at all, and no witness can show those. A fitted model has no reason to peak so. In the last three rows the remainder is an estimate that takes the model for right, and `verify` fails a fit that it cannot confirm to 0.01.

| Other ways | Why not |
|---|---|
| Leave the nonzeros out of the sample | A verification in parts could not repeat it, and it still misses a cluster's absent cells. |
| Make anchors only of the witnesses that are out of reach | It needs fewer, but an export's rounding could move one across the bound, and `verify` would draw another sample. |
| [The heavy cells](../summing-the-heavy-cells.md), or more draws | The margins are even here, and more draws use the same anchors. |

**Cost.** A fitted model of 8,000 x 150 x 48 keeps its sample, and a score took 1.20 and 1.14 s of processor time, in turns with 1.24 and 1.10. The scores above take 3 to 9 times as long. A part's file holds up to 16 times as many cells. Jobs that an earlier release loaded keep their own sample.

**Test.** `tests/model/test_many_peaks.py`. Its first case is the former expected failure, which is now given the deviance, as every job's score is.
