# Refused copies of blocks were tried again on the same full disks

Status: fixed.
Cases: cluster 30

**Found** as what [an earlier fix](full-disks-stalled-a-job-beside-empty-ones.md) had left. The job went on, and never said `loaded`.

**Cause.** Only a refused version made the coordinator look for other disks. Blocks are larger, and may be refused alone. The same held for their third copies.

**Fix.** Both now ask the nodes for their room. If the next epoch would have a new machine to try, this one ends, without a stall. That costs the period under way.

**Test.** `tests/simulation/test_refused_blocks.py`, with room on none, one or two of the job's machines.
