# Ranks of a small table are scored on the same held-out cells

This design [has been removed](intervals-only.md). Its files are at `fe49e0b7`.

**The problem.** Small dense tables have no `predictive_fit`, and their ranks were compared by rough estimates less hand-tuned penalties. One choice in nine lost over 0.02, and [one in four under a short limit](bugs/a-hurried-stand-in-chose-the-rank.md).
Each rank's estimate came by its own method, folds and stand-in, so their errors did not cancel.

**The choice.** A tenth of the cells at a time gets a weight of 0, the same for every rank. The rank's last version is refitted without them in float64 (`model/solvers/dense.py`), and scored there by the job's own loss (`model/prediction/ranking.py`).
Starting from the version needs no search, so a fold of 12,000 cells takes 0.04 to 0.4 s, and a time limit need not cut it short.

**Method.** `experiments/rank_choice.py` fits three ranks to planted tables of 2 to 5 modes, with plain or heavy-tailed noise, and to real trips, under five losses. The truth is the fit on further draws.
A cell has the mean loss of true figure within pairs of ranks, and how many pairs lost over 0.02. We chose on 105 tables (315 pairs):

| Rule | Root of the deviance | Its 0.75th power | The deviance | Absolute error |
|---|---|---|---|---|
| 10 sweeps from the version | 0.0199, 60 | 0.0137, 48 | 0.0139, 47 | 0.0143, 50 |
| Half of the model replaced by noise first | 0.0141, 40 | 0.0073, 25 | 0.0087, 25 | 0.0073, 28 |
| That, and 30 sweeps | 0.0097, 29 | 0.0073, 19 | **0.0073, 19** | 0.0061, 24 |

The earlier rule had 0.0104 and 32 there. All rows clip a prediction to the range of its labels' values. Without that, single wild guesses gave scores as low as -84, and the first row's deviance lost 0.021 on 96 of the tables.

**Wrong guesses.** We expected absolute error to be the cure. It is as good under `gaussian`, but on low counts it favours sharp, overfitted models: 6 wrong pairs on real trips, against 1.
What mattered was that the version remembers its cells. Unshaken, the new score was worse than the old rule.

**Where it is not used.** On 600 riders by 40 stations it lost 0.028, against 0.002 for the earlier rule: a rider whose one large cell is unknown is a harder question than a second draw. So tables with one long mode keep that rule, and so do faint ones, on which multiplicative steps do not move.
The mean of both measures needs no such gate, but still had 19 wrong pairs. So the earlier penalties could not be deleted.

**On 70 new tables** (210 pairs), with the worst loss:

| | Before | Now |
|---|---|---|
| With time for a stand-in | 0.0087, 23, 0.29 | 0.0030, 7, 0.17 |
| With only the quick measure, as under a short limit | 0.0141, 34, 0.33 | 0.0040, 9, 0.17 |

The models of the second row were fully trained. Few real jobs with a limit were run.

**Cost.** Three ranks of 12,000 cells on two nodes took 1.2 and 2.4 s more, of about 10, in single runs. With all ten folds and a limit of 2 s, scoring left the last rank no time, so the folds now fall with the limit.
At 1 s the last of three ranks still ended at 0.41, where it had 0.68. A version counts for no more than its own `fit`.

**Tests.** `tests/model/test_ranking.py`, and `test_scores_on_the_same_cells_decide_if_every_rank_has_one` in the simulator.
