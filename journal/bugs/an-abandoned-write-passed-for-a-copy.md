# A write whose caller had given up passed for a durable copy

Status: fixed.
Cases: simulator seed 771037, with datasets

**How it showed.** A spare copy of a dataset's file was dropped while one of its three homes, on a slow disk, had it visible but not yet durable.

**Cause.** A node does not vouch for a file that it is still writing. But it forgot the write when the epoch's end cancelled the caller, although the write went on.

**Fix.** It remembers the last 4,096 writes that were cancelled or overdue, and writes such a file again before it vouches for it.

**Cost.** One more write of such a file.

**Test.** `test_a_write_whose_caller_gave_up_does_not_pass_for_a_durable_copy` in `tests/simulation/test_slow_disks.py`.
