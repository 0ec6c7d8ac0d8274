# Under a time limit, ranks were compared by how far their stand-ins had got

Status: fixed.
Cases: none

Found by an independent review of the fixes (model-run). On 49,000 nonzeros of 16 planted patterns, `--loss poisson-log --rank 4,8,16` with limits of 3 to 7 s kept rank 4 in 7 of 9 runs. Its true figure was 0.3, and that of rank 16 was 0.67.
With a longer limit, a node that was killed late in a rank's share did the same to that rank.

**Cause.** The fit afresh was cut short by the limit, or began again in a new epoch with no time left. Its fit was then unlike the job's, so no figure was shown. But its gain still chose the rank.

**Fix.** Such a gain is not used. In a job of several ranks, the version's own rows are measured instead, as those of a larger tensor are, on an eighth of the sample. That is never shown as `predictive_fit`.

| Fit | `fit` | True figure | Stand-in with no time | Own rows, whole sample |
|---|---|---|---|---|
| `poisson`, 5 patterns, rank 6 | 0.374 | 0.305 | 0.239 | 0.304 |
| The same, rank 32 | 0.503 | 0.058 | 0.225 | 0.093 |
| `gaussian`, rank 6 | 0.460 | 0.341 | 0.066 | 0.328 |
| The same, rank 16 | 0.547 | 0.255 | 0.150 | 0.235 |
| `poisson-log`, rank 6 | 0.531 | 0.417 | -0.188 | 0.443 |
| The same, rank 16 | 0.666 | 0.122 | -0.226 | 0.422 |

Real jobs now keep the best of their ranks in both cases. We also ran 156 others with a hurried stand-in: six losses, ranks 4, 8 and 16, limits of 0.8 to 6 s, two nodes on one core.
A cell has the mean loss of true figure, how many jobs lost over 0.02, and the worst.

| Such a rank is judged by | Log links, 76 jobs | Other losses, 80 |
|---|---|---|
| The stand-in's bare gain | 0.0385, 31, 0.36 | 0.0081, 7, 0.16 |
| **Its own rows** | 0.0089, 12, 0.11 | 0.0078, 9, 0.28 |
| Those, with half as much optimism again | 0.0153, 17, 0.15 | 0.0120, 9, 0.32 |

**What was rejected.** The job's `fit` less the stand-in's optimism: an untrained model has none, so that would have kept rank 16 under `poisson-log` above. The whole sample took up to 5.6 s under that loss.

**Tests.** `test_no_rank_is_chosen_by_how_far_its_stand_in_got` in `tests/simulation/test_rank_choice.py`, and one each in `test_figure.py` and `test_held_out.py`.

**Cost.** About 0.2 s for each such rank under `poisson-log`, which the later ranks' shares lose. It ends with the limit's 3 s of grace.
The measure is rough on so few entries. It can favour a log link of too high a rank: one more job lost 0.14, where the stand-ins had chosen rightly. The two worst under other losses were sparse counts under `huber`.
