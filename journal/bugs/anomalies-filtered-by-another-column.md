# `anomalies --since` filtered by another column than `fit` did

Status: fixed.
Cases: analyst-11

**Found by** independent testing of the analyst's figures (model-run). With the modes `service_date` and `time:hour`, the very input and dates that had been fitted gave 90 anomalies by `station,hour`.

**Cause.** The dates are those of "the first mode that is made from dates". To sum a margin, its modes are put first, which changed which mode that was.

**Fix.** `Schema.led_by` is the one way to reorder modes, and pins the dated one. `inspect` reordered them too, with its own copy of "may a row be left out?" that forgot `--drop-incomplete`. Both now ask `InputOptions.may_drop_rows`.

**Test.** `test_anomalies_filters_by_the_column_that_the_fit_did` in tests/cli/test_options_take_effect.py.

**Cost.** None.
