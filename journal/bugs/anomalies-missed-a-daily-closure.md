# `anomalies` says "no anomalies" when a station is shut at the same hours of every working day

Status: open.
Cases: none; `daily_closure`, of the last test of the analyst's figures.

**Found by** independent testing of the analyst's figures (model-run). The release before misses it too.

**How it showed.** The busiest station had no taps from 7 to 10, Monday to Friday, which took 7,878 of its 41,841. The earlier input was readable. Nothing was listed, by hour, by weekday or by station.
The same hours on Monday alone scored 28 to 31. Of 16 repeated closures, some of them small, 15 were missed.

**Cause,** by reading. `scores._usual` takes an error that repeats on like days for a habit of the model. `findings._scores` grants that excuse against the earlier counts too, which have no such habits,
and `checked_by_counts` uses the unexcused score only as a cap. `_usual` does rescale to the weekly total, but `scores` accepts anything between the usual and the expected, so the lost total never shows.

**What a fix needs.** Against earlier counts, the unexcused score must be able to raise a cell's score. Against a model alone, a habit may be excused only as far as the label's weekly total is unchanged.
Both change what ordinary weeks list, so the false alarms of [the opposite bug](anomalies-listed-the-models-own-errors.md) must be measured again. No fix was tried, for lack of time.

**Test.** tests/cli/test_repeated_closures.py: five days are expected to fail, and one day passes. A first attempt, with 40 stations and noisier counts, listed the station and so did not show the bug. Why was not looked into.
