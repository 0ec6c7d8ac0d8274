# `anomalies` took days of issue for the rows' days, whatever `--dated-by` said

Status: fixed.
Cases: none

**Found by** independent testing of datasets (model-run). With the modes `issued,station,time:hour` and `--dated-by day`, two ordinary later weeks were refused, and a closed station was expected at 233 taps for 842. With fixed days of issue, a longer period was not scaled.

**Cause.** `anomalies` took any mode of dates or weekdays for its clock. The column's name cannot rule one out, since a service day is another column and is right.

**Fix.** Under `--dated-by`, the readers count the rows in which each mode of times has the row's date. The result lists those that have it in at most half. `anomalies` does not take its days from them, and scales by the periods' lengths if no other mode has days. Dates that were only text to the fit are judged by whether most of them lie in the result's period.

**Tests.** `test_anomalies_do_not_go_by_days_of_issue` in `tests/cli/test_second_dates.py`.

**Cost.** A comparison of dates for each row, in a fit with `--dated-by` and two columns of times. It was not timed. `result.json` has a new field, `of_other_dates`.

**Not covered.** Without `--dated-by`, nothing says which column is meant, and the first mode of days is taken. So it is if `--by weekday` can be had from no other mode. Days of issue [that are mostly the rows' own](cards-issued-on-the-day-set-the-clock.md) still pass.
