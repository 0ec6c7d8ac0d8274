# A dataset's outage is spread over all days in a fit by its column of dates

Status: fixed. `e85b66e` does not have it.

Found by independent testing of the later fixes (model-run). A dataset has `time`, its date `day`, and an outage on Tuesday. A fit of `card,station,day` is refused, and advises `dataset add --dated-by time`. After that it converges, and expects 752 taps on Tuesday where `time:date` gives 1,403.

**Cause.** `dating.of_job` finds no mode that tells the date, so `require_outages_dated` passes, and the outage is folded into `station` alone.

Files had it too, with the modes `day,time:hour` and `--dated-by time`.

**Fix.** The readers count the rows in which each other mode of dates has the row's own date. If all have, the outages are folded into that mode too. If at most half have, as with a day of issue, they are spread over it as before.
Between the two, as with service days, the fit is refused and advises `time:date` or `--day-starts`. The [decision](../which-column-tells-the-date.md) has the options.

**Found on the way.** After any `--dated-by`, `anomalies` spread a declared outage over the week. It renamed the dated mode, and kept the old name as `dated_by`.

**Tests.** `tests/cli/test_inherited_options.py` and `tests/cli/test_other_dates.py`.

**Cost.** One comparison a row, only in fits that have outages and such a mode. It was not timed.
