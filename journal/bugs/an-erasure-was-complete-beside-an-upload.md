# An erasure was complete while an earlier add's uploads had the rider

Status: fixed.
Cases: none

**Found by** independent testing of the core (model-run).

**How it showed.** Two adds were uploading during an erasure. Once the first had ended, `dataset show` said that the erasure was complete, though the second's uploads had the rider. One add was enough if the eraser's clock was a minute behind.

**Cause.** The erasure's time was taken as the earliest submission of any change that committed after it. An add that uploads lets others pass, so it can commit later and have been submitted earlier. The times were also those of the clients' clocks.

**Fix.** Adds are no longer taken as marks of the erasure's time, unless 64 changes have passed. Jobs are compared by the turns that the ledger gives them, and a deleted job keeps its turn.

**Test.** `test_an_erasure_waits_for_an_upload_that_another_add_or_clock_precedes` in `tests/simulation/test_traces.py`.
