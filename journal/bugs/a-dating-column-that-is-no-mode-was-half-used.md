# A dating column that is no mode was half used

Status: fixed.
Cases: none

Found by independent testing of datasets (model-run). On files, an outage's rows were dropped and its cells counted as zeros. On files and datasets, results had no dates, so one week after two was reported as a fall of 50%.

**Cause.** Files and datasets each compared the dates in their own code, and only blocks counted a period's days, by a mode.

**Fix.** Both ask `two_columns.dates_seen`, which also counts the days. They are the result's period if some mode has the row's date in most rows. A mode of birthdays does not, and must not be scaled by the period's weekdays.

**Tests.** The last three of `tests/cli/test_other_dates.py`.

**Cost.** Such a fit compares two dates in each row, and reads the dating column even without a period. It was not timed. A thin day at an unnamed end is judged by its rows, and not by their values.
