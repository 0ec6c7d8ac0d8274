# On small dense tables, too low a rank was kept

Status: fixed. [A rank wins only if the intervals are apart](../intervals-only.md), and a tie is said to be one. The rest of this page is as it was while the bug was open.
Cases: none

Found by an independent review of the fixes (model-run). It came from [an earlier fix](a-rank-that-fitted-outliers-was-kept.md). On counts of 12 planted patterns in 4 or 5 modes, `--loss gaussian --rank 2,6,12` kept rank 2, which predicts 0.16 to 0.21 worse.

**Cause.** A rank without a figure lost twice its doubt, which is all that missing cells get back. That is large where a spare component fits an outlier, but also where a true pattern peaks in a few cells: one table's doubt was 0.34, and its estimate 0.006 off.

**Fix.** Outliers also open a gap between `fit` and the estimate, the optimism. A rank now loses its doubt beyond 0.03, times six times its optimism, or times 0.8 if that is less.

We fitted three ranks to each of 289 new tables of 3 to 5 modes, under `gaussian` or `poisson`: a third plain counts, half with heavy tails, and a sixth real trips. Each rule chose within pairs of ranks.
A cell has the mean loss of true figure, and how many pairs lost over 0.02. The rule was picked from several dozen on the first 126 tables, and the other columns are of the 163 that followed.

| Taken off the estimate | First 378 pairs | Next 489 | Their worst | Of those: plain | Trips | Heavy tails |
|---|---|---|---|---|---|---|
| Nothing (the earlier rule) | 0.0140, 68 | 0.0145, 99 | 0.25 | 0.0035, 8 | 0.0072, 6 | 0.0241, 85 |
| Twice the doubt (before) | 0.0104, 49 | 0.0126, 60 | 0.41 | 0.0268, 29 | 0.0029, 4 | 0.0065, 27 |
| The doubt | 0.0093, 48 | 0.0079, 52 | 0.25 | 0.0106, 17 | 0.0025, 3 | 0.0079, 32 |
| 0.8 of it beyond 0.02 | 0.0086, 45 | 0.0084, 58 | 0.25 | 0.0088, 15 | 0.0025, 3 | 0.0102, 40 |
| **Weighed by the optimism** | 0.0078, 40 | 0.0074, 56 | 0.21 | 0.0027, 6 | 0.0018, 1 | 0.0123, 49 |

Weighing by the optimism's ratio to the unexplained share lost more (0.0083 and 0.0091).

**Still open.** On heavy tails the rule before lost less. Real jobs choose within 0.02 on the three tables of this bug, and on two of the three of the earlier one.
On its third, 30 x 10 x 8 cells, three nodes keep rank 3, but two or four keep a higher rank, which predicts up to 0.12 worse. A few giant outliers look like sharp patterns there, and no rule that we tried got all six right.
The command says that the rank kept may not be the best.

**Tests.** `tests/model/test_figure.py`, where `test_it_sinks_one_that_fits_a_few_giant_outliers` is expected to fail.
The earlier fix had made the simulator's errors standard errors, which this rule never sees. They are doubts again, and `test_rank_choice.py` holds.
