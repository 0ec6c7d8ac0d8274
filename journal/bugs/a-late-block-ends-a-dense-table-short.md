# A late block ends a dense table's fit short

Status: fixed, by giving up the gain. `6a687fa` does not have it, since these losses waited for every block.
Cases: a later find

**How it shows.** On the suite's dense table of 40 slices with counts near 100,000, in eight blocks of which one to four are slow, `poisson-log` said `converged` 0.8 to 3.3% below the fit on equal workers, and `rayleigh` up to 2.9% (two seeds).
A slow block's slices gained up to 11% less. Poisson was within 0.03%.

**Cause.** Not established. The stopping rule books a late gauge to the past, so it cannot see that only a late block's private rows still gain. The step may also fall too early, [as it did under `huber`](hubers-threshold-fell-without-a-late-block.md).

**Fix.** The audit's 200 passes gained 3.3% and 2.8%. So the log links and `rayleigh` wait for every block again, as in `6a687fa`. The other losses did not show it, though the cause may be theirs too.

**Test.** `tests/model/test_late_blocks.py`: `a_dense_table_ends_as_high`. `poisson-log` has left the test that a loss goes on without a late block.
