# A late block ends a dense table's fit short

Status: fixed. That is for the fits below: [others of `gamma` still end short](gamma-converges-short-beside-late-blocks.md). `6a687fa` does not have it, since these losses waited for every block.
Cases: a later find

**How it shows.** On the suite's dense table of 40 slices with counts near 100,000, in eight blocks of which one to four are slow, `poisson-log` said `converged` 0.8 to 3.3% below the fit on equal workers, and `rayleigh` up to 2.9% (two seeds).
A slow block's slices gained up to 11% less. Poisson was within 0.03%.

**Cause.** A late block's private rows take one step a visit, so they hold back a fit that creeps. The stopping rule books a late gauge to the past, so it cannot see that only a late block's private rows still gain. The step may also fall too early, [as it did under `huber`](hubers-threshold-fell-without-a-late-block.md).

**Fix.** The audit's 200 passes gained 3.3% and 2.8%. At first the log links and `rayleigh` waited for every block again. But `gamma` ended 2.9% short too, and `huber` 1.4%.
So all of them go on without a late block, and a rest beside one is not believed: from then on every step waits, and the rest must show again. `huber` also waits while its threshold falls.
In one process, with two slow blocks of eight, ten seeds each of `gamma` and `rayleigh` end at most 0.21% below the fit on equal workers.

A later check took eight new seeds each of `poisson`, `poisson-log`, `rayleigh`, `gamma` and `huber`, in one process, with one to four blocks 4 to 25 times as slow. The worst of the 40 ended 0.15% below the fit on equal workers, and one of `poisson-log` ended as `stopped`.

**On real nodes.** Independent testing of the fix (model-run) slowed nodes of a cluster of eight with SIGSTOP and SIGCONT, under all ten losses. Blocks were left out: one slow node trained 176 periods against 291, and `status` named it. But `gaussian` and `poisson` missed only one step each.
Converged fits were at most 0.08% below the control. One of `huber` was 0.54% below, at a value that two unslowed runs reached too. Two heavily slowed fits ran into their time limit, and said so. On over 40 more slowed fits of `gamma`, the audit gained at most 0.87%.

**A lead.** While [Newton steps for giants](beta-beside-a-giant-card-converged-short.md) wrongly reached this table, the test's `gamma` fit ended 2.7% short beside the late blocks. Its verdict was not recorded, and it was not traced. It may have been the open bug above.

**Test.** `tests/model/test_late_blocks.py`: `a_dense_table_ends_as_high`.
