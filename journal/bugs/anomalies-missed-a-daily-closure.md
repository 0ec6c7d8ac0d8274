# `anomalies` said "no anomalies" when a station was shut at the same hours of every working day

Status: fixed.
Cases: none; `daily_closure`, of the last test of the analyst's figures.

**Found by** independent testing of the analyst's figures (model-run). The release before misses it too.

**How it showed.** The busiest station had no taps from 7 to 10, Monday to Friday, which took 7,878 of its 41,841. The earlier input was readable. Nothing was listed, by hour, by weekday or by station.
Of 50 such closures planted in real bike trips, none was found by hour or by weekday.

**Cause.** There were three.

- An error that repeats on like days was taken for a habit of the model, even against the earlier counts, which have none.
- Each cell was scored alone. Fifteen hours of four trips each are no finding one by one, and a fifth of a day is within a day's variation.
- Against a model alone the excuse was silent, so "cannot tell" read as "no anomalies".

**Fix.** Counts get no such excuse. `closures.py` scores each run of silent hours as a whole, for each day, for all working days and for the weekend; the hours are summed for that even where `--by` has none.
Against a model alone, a cell is listed if its label's total bears it out, and is counted in the warning if not. [The design entry](../closures.md) has the rules that failed, and all figures.

**Tests.** tests/cli/test_repeated_closures.py. The tester's script now lists the station in all three ways, with a score of 39.

**Cost.** Ordinary weeks list more: 10 cells in 25 weeks of bike trips, where there were 4, and 40 in a generated week of 12,000 stations, where there were 26. By weekday the margin is 24 times as large,
and the command took 1.9 s against 1.5 s in single runs on that week. Where the earlier input has gone, a third of the bike closures, and most in a large network, are only counted as beyond judging.

## A fault that the fix brought out

With the hours summed, four baselines listed 19 ordinary days of July to October as unusual. The median was taken for each hour, and quiet hours' medians add up to less than their day's.
`--by station,hour-of-week` had always had that fault. A day now has the median of its totals. Test: `the_median_of_quiet_weeks...`.

## Three faults that a test of the fix found

All are from independent testing (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| Where people travel in parties, ordinary weeks listed up to 16 cells. b34adea listed at most one. | A run was scored as if each count were an event of its own. | The size of the lumps is measured on the hours that rose, to which no closure adds, and the counts are divided by it. |
| `--by station,weekday,hour` gave "no anomalies" for the daily closure. | The hour was part of the label, so there were no runs. | The two modes are judged as the week's hours, and named apart again. |
| Of the 20 busiest stations, shut together, 6 were listed. | The network's level in those hours was the closures' own loss. | Where over three are shut, it is that of the others. |

Always taking the level of the open labels listed 14 cells for 10 in 25 ordinary weeks of bike trips. As it is, those weeks list as many cells as before and as many of 50 planted closures are found, in all three ways, with the earlier input and without.
The tester's script for the third read the table, which has only 30 cells. With `--json` it found 6 of 20 stations before the fix, and 20 after.

**Tests.** `parties_that_stay_at_home...`, `so_it_is_by_weekday_and_hour` and `so_are_all_of_a_line...`, which all failed first.

## On only some working days

At a station too quiet for one day to tell, a closure on two to four working days was missed without a word: the open day filled the sum of all five. The same tester saw it with 54 of a station's 166 trips.
A label without any other closure is now tried on all 25 such choices of days. The square of its score is lowered by 2 ln 25, so that the best of them is as rare by chance as one sum.

| With the earlier input | Before | Every choice | **And the lower score** |
|---|---|---|---|
| Bike weeks 0 to 24: found of 140 closures of 25 to 90 trips; cells in the weeks as they were | 54; 9 | 109; 9 | **101; 9** |
| Weeks 25 to 49, looked at afterwards: of 140 | 60; 10 | 117; 10 | **110; 10** |
| Stations listed in 370 simulated weeks without a closure, most with parties or shifting habits | 300 | 418 | **331** |
| `lines`: found of 180; cells in an ordinary week | 162; 1 | 173; 1 | **173; 1** |

What is still missed is near the limit of what counts can tell: about 25 lost trips. In `neighbourhoods`, hours as busy fall silent in any week, and none of 180 is listed under any rule.

**Test.** `so_is_one_that_spares_a_working_day`. **Cost.** Judging 6,000 stations took 1.2 s, against 0.5 s.
