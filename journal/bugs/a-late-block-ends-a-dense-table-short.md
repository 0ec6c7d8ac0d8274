# A late block ends a dense table's fit short

Status: fixed. `6a687fa` does not have it, since these losses waited for every block.
Cases: a later find

**How it shows.** On the suite's dense table of 40 slices with counts near 100,000, in eight blocks of which one to four are slow, `poisson-log` said `converged` 0.8 to 3.3% below the fit on equal workers, and `rayleigh` up to 2.9% (two seeds).
A slow block's slices gained up to 11% less. Poisson was within 0.03%.

**Cause.** A late block's private rows take one step a visit, so they hold back a fit that creeps. The stopping rule books a late gauge to the past, so it cannot see that only a late block's private rows still gain. The step may also fall too early, [as it did under `huber`](hubers-threshold-fell-without-a-late-block.md).

**Fix.** The audit's 200 passes gained 3.3% and 2.8%. At first the log links and `rayleigh` waited for every block again. But `gamma` ended 2.9% short too, and `huber` 1.4%.
So all of them go on without a late block, and a rest beside one is not believed: from then on every step waits, and the rest must show again. `huber` also waits while its threshold falls.
In one process, with two slow blocks of eight, ten seeds each of `gamma` and `rayleigh` end at most 0.21% below the fit on equal workers.

A later check took eight new seeds each of `poisson`, `poisson-log`, `rayleigh`, `gamma` and `huber`, in one process, with one to four blocks 4 to 25 times as slow. The worst of the 40 ended 0.15% below the fit on equal workers, and one of `poisson-log` ended as `stopped`.

**A lead.** While [Newton steps for giants](beta-beside-a-giant-card-converged-short.md) wrongly reached this table, the test's `gamma` fit ended 2.7% short beside the late blocks. Its verdict was not recorded, and it was not traced.

**Test.** `tests/model/test_late_blocks.py`: `a_dense_table_ends_as_high`.
