# `anomalies` listed a hundred cells that had not changed

Status: fixed. Cases: analyst-13.

**Found by** independent testing of the analyst's figures (model-run), on the project's own `--kind lines` at rank 32: "18 taps last week and 11 now; expected 4,537, score 13.7". The fitted input itself gave 95 cells.

**Cause.** The earlier period was known only through its model. A low rank lumps events, and so spreads one day's crowd over a station's other days.

**Fix.** `anomalies` also sums each result's own input, where its files are unchanged, and a cell must differ from what it really was. Without the files it sets aside the cells whose errors cancel within their label, and says how many.
[The design entry](../anomalies-against-the-earlier-input.md) has the options and their numbers.

| Cells listed in an ordinary week, by station and | weekday | fare | hour |
|---|---|---|---|
| Before | 104 | 500 | 189 |
| With the earlier input | 0 | 1 | 0 |
| Stripped | 0 | 4 | 0 |

**Tests.** tests/cli/test_anomalies_by_calendar.py: `the_models_own_errors...`, `a_fair_that_moves...` and `an_earlier_input_that_has_been_replaced...`, with the input kept and gone.

**Cost.** One more input is read for each result. On that week the three commands took 2.2, 1.6 and 3.3 s, against 1.4, 0.6 and 1.9 s, in single runs on two busy cores.
Without the earlier input, an event that moves to another day of the week is counted in the warning and no longer listed.
