# Two nodes of a machine that nobody could call passed the lease between them

Status: fixed.

**Found by** simulator seed 770750.

**Cause.** Of three machines, the leader's could not be called, and another had restarted meanwhile. Its nodes had never been answered, so they waited as newcomers, twice as long as others. The leader's neighbour always took the lease first, and the job never ended.

**Fix.** A node that two leaders have not answered is no longer a newcomer. In a scripted story, 8 of 8 seeds then ended, after 68 to 138 s, where 3 had within 150 s.

**Test.** `tests/simulation/test_cut_off_newcomers.py`.
