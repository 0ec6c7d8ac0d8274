# "What changed" and the warnings guessed from a mode's name what it was

Status: fixed. Cases: analyst-1, analyst-6, analyst-10, pages-1.

**Found by** independent testing of the analyst's figures and of the pages (model-run).

| How it showed | Cause |
|---|---|
| With dates called `service_date`, the same taps a week later had similarities of 0.67, and every component was "a different pattern now". | Two places tested `mode != "date"`, while the nodes tested the label type. |
| Service hours from 4 to 27, or `quarter_hour`, gave "nothing on Wednesday ... Sunday", and a weekend pattern was titled "Weekday middays". | Any name with `hour` in it and a label above 24 was taken for the week's hours. |
| Monday to Thursday gave no warning with `time:weekday`, or under any loss but `poisson`. | The warning looked only at the week's hours, and for rows that were exactly zero. |
| "None of these changed: stations" stood beside "not compared for stations". | `start_station` and `end_station` were both called by their last noun. |

**Fix.** `time_of` in `client/results/modes.py` decides, and the pages, `anomalies` and the command's table ask it. It goes by `--modes` first, then by the labels, and by the name only for plain integers.
`tensor/days/calendar.py` says which labels are dates, for nodes and clients alike. So dates that Parquet holds as text, or as GTFS's `20250303`, now work under any name; a warm start used to refuse them as renamed.
Missing weekdays come from the result's `dates` where it has them. Without dates and under a log link an empty hour's row is far from zero, so the export records `unused_labels` from the load's own sums.
Modes of one noun keep their other words. A report works out anew the similarities of a result with dates, since the stored ones may be wrong.

**A wrong guess.** The first plan was a new field for each mode's meaning. But every release has recorded `--modes` among the options, so earlier results need no migration and no second rule.

**What is still a guess.** Plain integers called `weekday` are taken to begin with Monday, and `dow` is not taken for days at all, since databases number it in three ways.

**Tests.** tests/cli/test_what_changed.py: `dates_under_any_name...`, `service_hours_and_quarter_hours...`, `missing_days_are_named...` and `a_start_and_an_end_station...`.

**Cost.** None measured. An export of signed factors fetches the labels of short declared modes. Deciding reads the labels of modes with up to 100,000 of them.

**A fault of the fix.** Independent testing (model-run) numbered working days from 1 to 5, as ISO does. A halved Monday was reported as Tuesday, beside "nothing on Monday". Integers are now weekdays only if one of them is 0, and otherwise keep their numbers.
So a week from 0 that lacks its Monday has no names of days either. The test is `weekdays_without_a_0_keep_their_numbers` in tests/cli/test_uneven_days.py.
