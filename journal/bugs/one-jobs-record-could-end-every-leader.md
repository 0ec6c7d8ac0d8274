# One job's record could end every leader in turn, and a failing coordinator was restarted without a word

Status: fixed.
Cases: design-2, design-4 (their effect on the leader)

**Found by** a review of the design (model-run), by reading.

**Cause.** The scan, the repair, the scrub and the roster ran under one `every`, so any exception ended the process, and the next leader met the same record. The coordinator's guard had the opposite fault: it tried for ever.

**Fix.** Each turn of a duty runs under one guard (`jobs/duties.py`), which logs a failure once and keeps it for `status`. A record that cannot be decoded is named and left alone, with its files. After a coordinator's third failure the job fails with a short text in ASCII, since the text that it tried to write may be the cause.

**Test.** The first three tests of `tests/simulation/test_leader_duties.py`.
