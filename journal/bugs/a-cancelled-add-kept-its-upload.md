# An add that was cancelled during its upload kept the upload on record

Status: fixed.
Cases: none

**Found by** independent testing of the core (model-run), as a lead. It was shown in the simulator only. Dataset seeds 400801793 and 900801284 showed it at `cf3089e3`, the only failures among 20,000 fresh seeds, and pass since the fix.

**How it showed.** The cancelled add's record named its files, while the nodes swept them as those of an ended change. The checker reported a deleted file that the ledger keeps. By reading, an erasure did not wait for files that were still arriving.

**Cause.** `cancel` cleared the uploads, and the client entered them afterwards, whatever the job's state.

**Fix.** The client gives an ended job's record up again as it enters them, and the leader then has the nodes sweep once more. An erasure is pending while any earlier add uploads, cancelled or not.

**Test.** `test_an_add_that_is_cancelled_during_its_upload_keeps_no_file` in `tests/simulation/test_traces.py`.

**Cost.** One sweep. The client still sends all its files before it learns of the cancellation.
