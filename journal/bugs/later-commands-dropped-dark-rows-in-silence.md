# Later commands dropped dark rows in silence

Status: fixed.
Cases: none

**Found by** independent testing of the analysts' figures (model-run).

**How it showed.** A result knew an outage without its end. `anomalies` said "no anomalies" of a later week with a closure there, and `expected --beside` observed 0 of 4,886 taps.

**Cause.** Only a fit gave the note that counts such rows, and `expected` could not be given another list.

**Fix.** `anomalies`, `expected` and `assign` give that note, and `expected` takes `--unknown`. The rows stay out until the list is corrected, since a gate under repair makes rows too. A dataset's batches each carried the running count, and now carry their own.

**Test.** `tests/cli/test_closed_rows.py`.
