# A last day that `--where` has emptied is not in an unnamed period

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run). A fit of one station, which has no rows on Sunday, has a period of six days. With `--until` it has seven.

**Cause.** An end that is not named is the first or last date with a row that the filters keep.

**Tried.** At first we let every emptied date extend the period. One stray row of another station then made an eighth day of zeros. Two fuller fixes landed, and independent testing of datasets (model-run) broke both:

1. The readers of files and of tiles counted each date's rows and hours before the filter, and an emptied end counted if it had been a whole day (c4ebfb1d). `--where week=11` on three weeks then gave 21 dates for 7, and `anomalies` listed every day of an ordinary week.
2. They also counted the rows that pass each column's filters. A filter added no ends if most of its rows were on dates of which it kept 80% (718c94a0). With a quarter of the rows filed a week late, `week=10` gave 21 dates for 7, and 3,489 taps a week for 10,468. A partition by UTC day, in a city at UTC-8, gave 21 dates for 2 with no late row at all.

Both silently made an ordinary partition's figures 3 to 10 times too low, which is worse than the bug. They are undone, with their counts and passes.

**Why the bytes cannot tell.** Take three weeks in which label `A` has a part of each date's rows in the first week, and none later. If `A` is a station that then shut, the period has 21 days. If it is a delivery whose other rows came late, or one region's file for that week, the period has 7. The files can be the same byte for byte, so any rule is wrong for one of them, and another threshold only moves the error. Refusing both would refuse every filter of a partition. `--since` and `--until` say which is meant.

**What stayed fixed.** Between the first and last kept rows, a dataset's fit without `--since` and `--until` now counts emptied dates as a fit of its files does.

**Fixed** by claiming neither: [such dates are partial](../nearly-empty-dates.md#ends-that-a-filter-has-emptied).

**Tests.** `tests/cli/test_what_input_cannot_tell.py`, with the stray row beside it. The partitions, and the agreement of a dataset with its files, are in `tests/cli/test_emptied_dates.py`.
