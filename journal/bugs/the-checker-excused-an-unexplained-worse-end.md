# The simulator's checker excused a worse end that the job had not explained

Status: fixed.
Cases: none

**Found by** [a second reading](../checking-the-datasets-fixes.md) of changed tests (model-run).

**Cause.** `checkers/records.py` let a job end below its best version once that had been lost for 15 s.

**Fix.** It also demands a stall that named the version, and the note that the fit came to rest below it.

**Test.** `tests/simulation/test_lost_best_version.py` plants the lack of each. Both passed unseen before.
