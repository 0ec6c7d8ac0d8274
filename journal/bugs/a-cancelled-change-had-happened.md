# A cancelled change had happened

Status: fixed.

**Found by** the design review of `94699a4e` (its bug 1 and section 2d), with a pause put into the code. An erasure removed 71 rows, and its client and its log said only "cancelled".

**Cause.** That a job had changed its dataset was written twice: first in the dataset's record, and later in the job's. A cancel between the two saw a job that had done nothing. A commit that was on its way to the ledger could even land after the cancel, since it compared only the dataset's revision. Four files had code to look a job up among its dataset's changes.

**Fix.** One transaction writes the new version and the job's mark, `is_committed`, and holds only if neither record has changed.

- An add, a drop, an unload or a reopen ends in that write, so a cancel comes either before it or too late. That saves two of its writes to the ledger.
- An erasure has its receipts to leave, and a refresh its fit. A cancel then still ends the job, since a stalled one holds up the dataset. Its reason, its log and the waiting client say that it had already changed the dataset.
- `claims.committed`, `Refresh._confirm`, most of `Refresh.take_over` and the look-up in `own_changes.py` are gone.

I first meant to ignore a cancel after the commit. But an erasure on full disks waits for its receipts for good, and the drop that would make room waits behind it.

**The same kind, in `deferral.py`.** A tiny job's deferred field was written only if the ledger still had its old value. After a write that had landed unanswered, a later change of that field was silently dropped. The deferred functions are now replayed. To replay them all would repeat those of the write that landed, so each remembers the tokens of the writes that carried it.

**Tests.** `tests/simulation/test_cancelled_changes.py`, of whose eight cases five failed before. The simulator's checker now also holds, in every seed, that no job makes a version after it has ended, and that a cancelled job says if it has made one. `test_a_deferred_change_is_made_once_and_not_lost_after_a_write_that_landed_unanswered`.

**Costs.** The two records must fit 10.4 MB together, where the dataset's alone may have 10 MB. If an earlier release stops between its two writes, the upgraded cluster runs that change again. It then finds nothing to do, and reports counts of 0.
