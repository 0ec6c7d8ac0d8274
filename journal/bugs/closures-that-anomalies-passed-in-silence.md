# `anomalies` passed four kinds of closure in silence

Status: fixed.
Cases: none.

**Found by** independent testing of the clients (model-run), on generated taps and real bike trips. The release before misses them too.

| How it showed | Cause | Fix |
|---|---|---|
| By station and hour, 1 of the 10 busiest stations was listed, though all were shut for four weeks. Ordinary days were listed instead. | No cell was large enough to be voted out of its day's level, and so many empty cells made the measured variation huge. | A label of any mode that has under an eighth of its counts is left out of both. |
| A closure of six hours on a holiday | Runs of silent hours were sought only on ordinary days. | They are sought on quiet days too, at the network's hours. On a day more like the weekend, a label may be as quiet as then. |
| 36 counts lost from 22:00 to 02:00 | Runs ended at midnight. | Days from noon to noon are tried too. |
| An outage on a day that the earlier week lacks altogether | Only an earlier day with some counts was taken for a holiday. | It is named, and judged by the like days. |

| In 50 pairs of real weeks | Before | After |
|---|---|---|
| Of 500 busiest stations, shut for a week, by station and hour | 0 | 364 |
| Of 46 mornings shut on a halved Wednesday | 3 | 45 |
| Of 47 nights with 25 to 45 lost trips | 22 | 37 |
| Cells in the weeks as they were, by weekday | 19 | 22 |

The three new cells are a real closure: Market at Sansome had next to no trips from 12 to 17 December. In 370 simulated weeks without a closure, 337 stations are listed, against 331.

**What failed.** Mending the day's level alone listed 5 of the 500. Allowing every quiet day the weekend's counts found 3 of the 46, since commuters' stations are empty then.

**Tests.** tests/cli/test_hidden_closures.py. Each failed first.

**Cost.** Judging 6,000 stations takes about half as long again. A generated week with 55% of its taps lists 16 cells for 1; at full strength it lists 31.
