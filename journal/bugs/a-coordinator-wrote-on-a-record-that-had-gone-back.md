# A coordinator built on a record that had gone back within its epoch

Status: fixed.
Cases: a lead from the testing of restores

**Found by** following up a lead of independent testing (model-run): after only the ledger hosts were restored, one job had failed with an internal error, and one stayed stalled. Neither had repeated. We had the simulator restore the ledger to each of a job's first 13 writes, at five distances.

**How it showed.** Internal errors, such as a version for a record with no layout.

**Cause.** A coordinator's writes were fenced by epoch and term, and an older record of the same epoch has both. The leader notices only at its next renewal or scan.

**Fix.** A write also requires that the record descends from the coordinator's last one, by the tokens of its writes.

**Test.** `tests/simulation/test_going_back_within_an_epoch.py`. The sweep then gave no error in 65 stories.

**What this does not show.** The tester's error named `CompareTrials`, which the simulator's numerics cannot raise, so that it had this cause is a guess. In 10 of the 65 stories the job stalled, with `no live node has a copy of version N`: the nodes had swept that version before the ledger went back to it. That reason is true, and `restart` mends it.

File names are used again after the ledger has gone back. Every read checks the record's checksum, so the lost history's file is never taken for the new one, and each export in the sweep was right.
