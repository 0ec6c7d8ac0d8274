# A stalled job kept its blocks in memory that was promised to others

Status: fixed.
Cases: none; a lead from reading the queue

**Found by** independent testing of stuck jobs (model-run), as a lead. It was shown in the simulator, not on real processes.

**How it showed.** A job with 90% of each host's memory stalled for a shard. A second that needs 60% began to load while the nodes still held the first one's blocks. Real nodes would be killed for lack of memory, and the second job blamed.

**Cause.** A job that stalls leaves the line, and its reservation went with its place. Nodes drop blocks only when a job is queued or has ended.

**Fix.** The reservation stays. When another job waits for memory on such a host, the stalled one raises an epoch that tells the nodes to drop its blocks, and frees the reservation 2 s later. A new leader
estimates it from the record. Dropping them at every stall would be simpler, but costs the training since the last version, and on one host a reading of the input.

**Test.** `tests/simulation/test_stalled_memory.py`.

**Cost.** The other job waits about 3 s. The 2 s are not confirmed by the nodes: a paused one frees its memory when it wakes.
