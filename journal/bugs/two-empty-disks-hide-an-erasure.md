# Two empty disks can hide an erasure from a restore

Status: fixed.

**Found by** a reading of [the fix for restores](a-restore-brings-back-erased-riders.md) (model-run), and shown in the simulator.

**How it shows.** Only two machines got an erasure's receipt, since all others were off until the restore. Both lose their disks and start empty, without the restore script. Two other machines or more are restored on their old disks. Fits then have the erased riders, with only the note that the dataset has gone back.

**Cause.** No disk has the script's mark of a new one. An empty machine looks like one whose backup had nothing of that dataset, which is ordinary on a large cluster.

**Attempt.** Doubting whenever two machines show nothing of the dataset was built. It mends this case. But an ordinary restore of 11 machines on their own disks, of which 8 had joined after the add, then refused fits, and would after each restore. A machine would have to show that its disk is old whatever datasets it has, which was not built.

**Test.** `test_two_empty_disks_beside_two_old_ones_raise_a_doubt` in `tests/simulation/test_undone_erasures.py`, an expected failure.

**Fix.** [Every restore waits for `dataset reopen`](../erring-toward-erasing.md), so no disk has to vouch for anything. The test is a plain one now.
