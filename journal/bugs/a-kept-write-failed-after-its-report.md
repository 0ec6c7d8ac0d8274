# A kept write that failed after it was reported counted as an internal error

Status: fixed.

**Found by** a model-run test, in seed 400731491 of the simulator's datasets. It was not staged on real processes in 49 tries.

**How it showed.** `a block lacks some of the input`. No data was wrong, but three such errors fail a job.

**Cause.** A node reports a range that it [is still writing](../a-change-keeps-its-work.md) as complete, so nobody sends its rows again. If the write failed before the epoch's next step, the node began an empty draft in its place. That passed the guard for a missing draft.

**Fix.** A draft that has received nothing counts as missing, so the next epoch sends its rows. One that has only some is still an error.

**Test.** The last of `tests/simulation/test_kept_work.py`.
