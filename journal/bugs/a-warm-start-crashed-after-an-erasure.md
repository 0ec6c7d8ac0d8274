# A warm start crashed after a station was erased

Status: fixed.
Cases: erasures-1

**Found by** independent testing of [the fix that keeps erased labels out of warm starts](erased-labels-stayed-in-lists-jobs-and-logs.md) (model-run). It was never released.

**How it showed.** The export ended with a `ValueError` from `zip`, and there was no result.

**Cause.** Two fixes met. A job's note says which of the earlier labels are common or doubtful by the order of their rows, so that the ledger holds no label. The erased rows were then taken out, and the note was not changed.

**Fix.** The client takes the same places out of the note. A lenient `zip` would have shown a rare label in place of a common one.

**Test.** `test_an_erased_station_shifts_no_other_stations_facts`, which crashed before the fix.

**Cost.** One match of labels for each mode that has such a note and lost a row.
