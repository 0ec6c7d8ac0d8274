# A dataset's filter moved with a fit's days

Status: fixed.
Cases: none

Found by independent testing of datasets against DuckDB (model-run), in one of 266 random fits. A dataset had `--day-starts 04:00` and `--where time:hour-of-week!=20..30`, and its fit had 03:00. A warm start on the files then took 1,635 taps for 1,621.

**Cause.** A result recorded the dataset's filter without the hour at which its days start, so files were filtered by the fit's. With two such hours, a fit's outages also ignored the times that the filter had left out.

**Fix.** Such a filter has its own `day_starts`. The readers of files and of tiles, and the folding of outages, go by that.

**Tests.** `test_a_datasets_filter_keeps_its_days_in_a_fit_with_others` in `tests/cli/test_said_and_stored.py`.

**A regression of that fix**, found by independent testing of datasets (model-run). A dataset had 04:00 and `time:weekday=mon..fri`. Its fit at 05:00 had 10 dates, and a warm start on the files 12: two Sundays had Monday's first hour. The dataset holds such dates as closed, so their few rows are strays. Now a date that a filter skips is treated so in files too. `tests/cli/test_second_dates.py` shows it.
