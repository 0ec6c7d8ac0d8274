# Of several ranks without a figure, the one that fitted outliers was kept

Status: fixed. [A rank wins only if the intervals are apart](../intervals-only.md), and a tie is said to be one. The rest of this page is as it was while the bug was open.
Cases: 1-overfitted-rank-wins.py

Found by independent testing of the fits (model-run). It came from [an earlier fix](a-rank-without-a-figure-paid-its-whole-error.md). On a small dense table of overdispersed counts, `--rank 3,8,16` kept rank 16, whose true figure was -0.07. Rank 3 had 0.25.

**Cause.** Ranks were compared by their bare estimates. A missing cell gets back what it loses beyond a second draw, which is undeserved where a spare component has fitted an outlier. That bias has one sign and grows with the rank, up to 0.37. Half of it was in the error, which the choice ignored.

**Fix.** A rank without a figure competes with its estimate less twice that allowance, which is all that was given back. Its standard error still does not count against it.

Each rule chose within pairs of ranks. A cell has the mean loss of true figure, and how many pairs lost over 0.02.

| Rule | Small tables, mostly with heavy tails, 126 pairs | Small plain tables and real trips, 66 | Larger tables, 194 |
|---|---|---|---|
| The estimate (before) | 0.0222, 37 | 0.0030, 2 | 0.0001, 0 |
| Less the allowance | 0.0058, 11 | 0.0046, 4 | 0.0000, 0 |
| **Less twice that** | 0.0033, 7 | 0.0046, 4 | 0.0000, 0 |
| Less three times that | 0.0042, 8 | 0.0054, 5 | 0.0004, 2 |
| Less the whole error | 0.0069, 12 | 0.0065, 7 | 0.0000, 0 |

Keeping the smallest rank wherever a figure is missing would give rank 1 for a small table with plain patterns, so the command says instead that the rank kept may not be the best.

**Tests.** `test_a_rank_that_fits_outliers_is_not_kept` in `tests/cli/test_figures_against_truth.py`, and one in `tests/model/test_figure.py`.

**Cost.** On small tables with sharp patterns [too low a rank was then kept](too-low-a-rank-was-kept-on-small-dense-tables.md), so the rule has been replaced.
