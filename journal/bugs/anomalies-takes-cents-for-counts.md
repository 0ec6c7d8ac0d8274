# `anomalies` takes each cent for an event

Status: open.
Cases: none.

**Found by** independent testing of the clients (model-run), as a lead.

**How it showed.** With `--value cents`, two ordinary generated weeks listed 157 and 2,457 cells by station and hour of the week. By weekday and by station they listed none.

**Cause.** Scores assume Poisson noise in the value. A quiet hour with no fare of 150 cents, where there was one, is then far out, and the measured variation is capped.

**Not fixed, and no fix was built.** Runs of hours already divide by the measured size of the lumps. Doing so for cells would count the variation of large true counts twice, and so lower every score of a busy network.
The smallest cell is the unit only in a sparse margin. Summing rows beside values in the margin would tell the unit without a guess.

**Test.** `test_an_ordinary_week_in_cents_has_no_anomalies`, in tests/cli/test_hidden_closures.py, is expected to fail.
