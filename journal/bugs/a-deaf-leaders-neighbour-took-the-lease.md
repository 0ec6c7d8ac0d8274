# If nobody could call the leader's machine, a job took over a minute

Status: fixed.
Cases: cluster 27

**Found** as what [an earlier fix](a-deaf-machines-nodes-passed-the-lease-between-them.md) had left.

**Cause.** When such a leader left the lease open, its neighbour on the machine took it after 4 s, long before a restarted machine would. Each of them then set sound nodes aside for 25 s.
The first sound leader then waited twice for each call down the tree.

**Fix.** A node that has seen the lease renewed by a leader on its own machine, which it could not call, lets others go first for four patiences if it cannot call its own address either. At first it did so without that check, which made a sound neighbour's takeover 16 s late. The second wait went with [the late faults](a-fault-on-full-links-shows-late.md).
Six seeds took 53 to 133 s before, and 29 to 54 s after. The two changes were not measured apart.

**Test.** `tests/simulation/test_needless_waits.py`.

**Cost.** If no other machine can lead then, a node that nobody can call takes the lease 16 s later.
