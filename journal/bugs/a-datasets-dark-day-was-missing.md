# `anomalies` refused a day that the dataset had as an outage

Status: fixed.
Cases: none

**Found by** independent testing of the clients and connectors (model-run).

**How it showed.** After `dataset add --unknown` with a whole dark day, `anomalies` and `expected --beside` asked for that day's files. e85b66e does the same.

**Cause.** The dates were checked against the command's list alone.

**Fix.** They are checked against the list that the rows were read with. It costs nothing.

**Test.** `tests/cli/test_after_outages.py`.
