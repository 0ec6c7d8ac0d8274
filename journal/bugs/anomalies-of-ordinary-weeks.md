# `anomalies` listed an ordinary week against eight, and a table's own week

Status: fixed. Cases: none.

**Found by** independent testing of an analyst's work (model-run).

| How it showed | Cause | Fix |
|---|---|---|
| With `time:hour` as the only time, a week was an anomaly against a result of eight. | Only a mode of days led to scaling, though both periods' dates were known. | The margin keeps the input's dates, and the earlier period is scaled by the numbers of days. With a partial end, the scale is the possible one that is nearest the totals' ratio. Dates that are only labels, such as 20250303, count too. |
| A result of a DataFrame listed ten cells of the very week that it was fitted to. | Its input was a temporary file, so only the model was known. A far cell was listed unless its label's total *proved* it to be the model's error, which noise seldom allowed. | Against a model alone, a cell is listed only if it is all but empty, or its label's total has moved by three deviations. The others are counted in the warning. The input is recognised if it is the result's own, and `--earlier` gives that for any other week. |
| With those rows in another order, all of Saturday was listed, with 10,959 taps where 10,959 were expected. | A day's level leaves out the far labels, and the model's errors at the others then no longer cancel. | All labels count where the far ones make up for the others. |
| At rank 4, twelve cells by station and fare were listed. | A closure was borne out by its own cell's total, which a fit does not match. | The total of one of its labels must have moved too. |

Recognising the own week alone would have passed the first case, and left the model's errors in every other week. Keeping margins in every result was not built: which are needed depends on `--by`.

**Cost.** Without the earlier input, a partial fall, or an empty cell of several modes, that moves no label's total is counted and not listed. On nine real weeks, 36 of 36 outages were found against the model alone, as before.
Scaling by days is biased where the periods have other shares of the weekdays, and a warning says so.

**Tests.** tests/cli/test_named_periods.py, tests/client/test_errors_of_a_model.py, and `a_result_of_a_table_lists_no_error...` in tests/cli/test_anomalies_by_calendar.py.
