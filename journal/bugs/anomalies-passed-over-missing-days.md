# `anomalies` judged partial days, passed over missing ones, and listed every new date

Status: fixed. Cases: analyst-2, analyst-9, analyst-16, analyst-17, analyst-5.

**Found by** independent testing of the analyst's figures (model-run).

| How it showed | Cause |
|---|---|
| A week from Sunday, cut at noon on Saturday, listed "all of Saturday". So did any week with `time:weekday,time:hour`. | A day was the input's last only if the next weekday's number was empty. Only the week's hours told the time of day. |
| From 50,000 cells, an input without its weekend had "no anomalies". | The days came from a margin 168 times as large, which was silently dropped when it did not fit. |
| `--by station,date` listed 183 cells of an ordinary week. | Each new date was expected to have 0. |
| A baseline that ended at 02:00 on Friday halved what was expected of Friday. | Any count made a whole day. |
| Against a result with a ridge, every day was listed. | The check was of the loss, and not of `has_counts`. |

**Fix.** The time is no longer a mode of the margin. A `Clock` (`tensor/margins.py`) gives each row its hour, from its timestamp or its labels. The readers sum a timeline beside the margin, and fold the margin's last axis to weekdays as they go.
`client/anomalies/days.py` judges from the timeline, with real dates where there are any, and the same code judges the earlier periods. So dates are compared by weekday, a hole in the middle of a day or a missing date among several weeks is named,
and expected counts follow the number of each weekday. A ridge is refused, also in a baseline.

A gap must be a fifth of the day, unless it is at the input's edge and the usual hours are exactly known. The hours that a low rank gives a Sunday are too rough for less. On the bike trips of 2014, no day of 47 whole weeks was taken for partial.

**Tests.** tests/cli/test_anomalies_by_calendar.py.

**Cost.** The margin by station and weekday is a 24th of its size. Above 1.2 million cells without a time in `--by`, missing days are allowed for, but a partial one is refused. A stop of the whole network for a fifth of a day is now named as a gap, and not listed cell by cell.

**A fault of the fix.** Independent testing (model-run) ran Sundays from 10 to 16 only. `anomalies` said that the input had nothing on three Sundays of 4,000 taps each, and expected four Sundays' taps of one.
`slight_days` compared a date's hours with those of all days, so the Sundays were folded into one. It now compares them with the date's own weekday. The test is `sundays_of_short_service_are_days` in tests/cli/test_uneven_days.py.
