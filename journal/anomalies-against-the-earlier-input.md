# What `anomalies` compares with

A model's errors cannot be told from changes by looking at the new input alone. There were three ways to learn what the earlier period really had.

| Way | Why, or why not |
|---|---|
| Store true margins in the result | Not built. `--by` takes any modes, so pairs would not be enough. They would be exact small counts in results that are shared, and earlier results would have none. |
| **Read the result's own input again** | It is exact for any `--by`, and every release has recorded the files' fingerprints. It doubles the reading, and the files may have gone. |
| **Use what a Poisson fit guarantees** | Every label's total is matched, so errors cancel within a label, and an outage does not. It needs nothing, but a real move within a label looks the same. It serves where the files have gone. |

## Scores

The bike trips of 2014 have a fit of rank 4 for each week. In weeks 4 to 50, up to two stations with 30 trips or more were closed on each day, one at a time: 556 outages.
The generated week is `--kind lines` with 100,000 riders and 12,000 stations, at rank 32. The rules were chosen on these very figures.

| Rule | Outages found against one week, and four | Cells in the bike weeks as they were | Generated week: by weekday, and by fare |
|---|---|---|---|
| The model alone (b34adea's score) | 523, 548 | 8, 17 | 104, 500 |
| The earlier counts in its place | 499, 544 | 11, 10 | 0, 2 |
| The model, moved to within three deviations of the counts | 521, 548 | 12, 17 | 0, 2 |
| The model's score, at least 0.71 and at most 1.25 times the counts' | 522, 548 | 8, 16 | 0, 0 |
| No counts. Excused if the total's change, plus one deviation, is under half of the far cells' | 517, 542 | 8, 17 | 0, 320 |
| No counts. Two deviations and half | 523, 548 | 8, 17 | 2, 430 |
| No counts. Two deviations and three quarters; and with 20 such cells between two modes, the total must bear a cell out | 523, 547 | 8, 17 | 0, 4 |

The product has the fourth rule with 1.4 for 1.25, and the last where there are no counts.

- **True counts are a worse guide than a wrong model.** That was the surprise. One week's 40 trips are noisy, and the model borrows from the other days. So the counts only bound the model's score.
- **A holiday in the earlier week looks like an error that cancels.** It hid an outage at the busiest station, so unusual days are left out of the totals.
- **By the hour, 26 false cells remained,** at stations whose crowd came in an hour that the model also expects to be busy. Their days are misplaced, which now excuses their hours.
- **A day without any count is never excused.** Until then a stripped result found one outage fewer than b34adea in three of the four columns below.

## The product against b34adea

`benchmarks/anomalies.py` on weeks 26 to 50, with seed 1; and 60 outages at once in a generated week. Other cells that were listed are in brackets.

| | Bikes, of 148: one week, four | `lines` by weekday | by hour | `neighbourhoods` by weekday | by hour |
|---|---|---|---|---|---|
| b34adea | 139, 146 | 60 (82) | 56 (74) | 53 (13) | 45 (4) |
| With the earlier input | 139, 147 | 60 (0) | 59 (0) | 53 (12) | 45 (4) |
| Without | 139, 147 | 60 (1) | 56 (0) | 53 (13) | 45 (4) |

`neighbourhoods` by station and fare lists 3,670 cells under b34adea's score and with the counts. Those that were looked at are real: a rider who makes all of a small stop's taps on one fare has come or gone.
