# Under a time limit, ranks were compared by how far their stand-ins had got

Status: fixed. [A rank wins only if the intervals are apart](../intervals-only.md), and a tie is said to be one. The rest of this page is as it was while the bug was open.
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

**That made a bug on small dense tables**, found by an independent review (model-run). Of real trips by station, hour and weekday, `--loss poisson-log --rank 3,8,32` under a limit kept rank 32, which predicts 0.28 where rank 8 has 0.42. A refit of the slices sees little of the noise that the shared rows have fitted, so the measure rose with the rank.
On a tensor that is not sparse it was then held to what Akaike's final prediction error leaves: `1 - (1 - fit)(n + p)/(n - p)`, for `n` nonzeros and `p` parameters.
We ran 668 new jobs with a hurried stand-in: planted tables and real trips, six losses, three ranks of 2 to 32, limits of 0.8 to 6 s. The rules were compared on their recorded measures, and the last 222 ran after all had been written.

| Such a rank is judged by | Dense, log link, 239 | Dense, other losses, 335 | Sparse, 94 | The last 222 |
|---|---|---|---|---|
| The stand-in's bare gain | 0.0273, 49, 0.87 | 0.0206, 56, 0.51 | 0.0806, 31, 0.52 | 0.0335, 45, 0.52 |
| Its own rows | 0.0209, 37, 0.87 | 0.0180, 52, 0.65 | 0.0027, 2, 0.14 | 0.0172, 38, 0.43 |
| Those, bounded with `n` as all cells | 0.0128, 34, 0.45 | 0.0143, 54, 0.43 | 0.0029, 2, 0.14 | 0.0139, 36, 0.43 |
| With the geometric mean of cells and nonzeros | 0.0073, 28, 0.32 | 0.0105, 49, 0.23 | 0.0028, 5, 0.05 | 0.0081, 29, 0.17 |
| With the nonzeros, unless sparse | 0.0078, 28, 0.32 | 0.0113, 55, 0.23 | 0.0027, 2, 0.14 | 0.0077, 26, 0.17 |

The geometric mean still kept rank 32 on the review's trips. On a sparse tensor the zeros tell much, and a bound by its nonzeros lost 0.12 on average.

**That bound sank the true rank of a table with a long mode**, as a further independent review (model-run) found. Of 2,500 riders by 60 stations with 12 patterns, `--rank 3,12` under a limit kept rank 3, which predicts 0.42 for 0.87. The riders' rows counted as parameters, though the measure has already taken out their noise.
Now `p` counts the shared rows alone, and the factor multiplies what the measure leaves, not what `fit` leaves. `n` is the nonzeros less the part that the slices' rows use up: the rank over a slice's cells (`quick_merit` in `prediction/figure.py`).
We chose among nine rules on 480 new jobs with a hurried stand-in: four losses, ranks of 2 to 32, limits of 0.8 to 5 s. The table has the next 382, on new draws of the same kinds of table. The true figure is that on an independent draw or half.

| Such a rank is judged by | Riders by stations, 135 | Planted, two modes, 76 | Three modes, 88 | Real trips, 83 | All |
|---|---|---|---|---|---|
| Its own rows | 0.038, 35, 0.45 | 0.090, 20, 0.93 | 0.036, 21, 0.92 | 0.018, 23, 0.19 | 0.044, 99, 0.93 |
| The bound above | 0.095, 71, 0.49 | 0.014, 9, 0.27 | 0.012, 11, 0.28 | 0.037, 46, 0.15 | 0.047, 137, 0.49 |
| That, with the shared rows alone | 0.038, 33, 0.45 | 0.080, 19, 0.93 | 0.010, 12, 0.16 | 0.018, 23, 0.19 | 0.036, 87, 0.93 |
| Their factor on the measure | 0.041, 39, 0.42 | 0.051, 11, 0.93 | 0.005, 5, 0.14 | 0.025, 37, 0.11 | 0.031, 92, 0.93 |
| That, with `n` less the slices' part | 0.043, 39, 0.42 | 0.014, 7, 0.27 | 0.005, 5, 0.14 | 0.025, 37, 0.11 | 0.025, 88, 0.42 |
| **The higher of that and the bound above** | 0.043, 39, 0.42 | 0.016, 9, 0.27 | 0.006, 7, 0.14 | 0.025, 37, 0.11 | 0.025, 92, 0.42 |

We first took the last rule but one. It gave both ranks -1 on the simulator's tiny table, and failed two cases of its test. The last rule lowers no rank's merit from what it was.

**Still open.** About one such job in four loses over 0.02. The worst of all 862 lost 0.65, as it did before: a rank near the number of a slice's cells fits them all, and its own rows can miss that. The factor counts parameters that are zero, so it holds back a high rank with sharp, true patterns. `test_it_favours_one_with_many_sharp_patterns_on_a_small_table` is expected to fail.

**What was rejected.** The job's `fit` less the stand-in's optimism: an untrained model has none, so that would have kept rank 16 under `poisson-log` above. The whole sample took up to 5.6 s under that loss.

**Tests.** `test_no_rank_is_chosen_by_how_far_its_stand_in_got` in `tests/simulation/test_rank_choice.py`, and others in `test_figure.py` and `test_held_out.py`.

**Cost.** About 0.2 s for each such rank under `poisson-log`, which the later ranks' shares lose. It ends with the limit's 3 s of grace.
