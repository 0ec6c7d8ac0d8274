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
