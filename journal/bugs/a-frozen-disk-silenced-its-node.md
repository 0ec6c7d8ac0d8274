# A frozen data disk silenced its node

Status: fixed.
Cases: storage-12

**Found by** independent testing of storage (model-run), with `fsfreeze`.

**How it showed.** The node was given up, and a job waited for good for the input on that machine's other disk.

**Cause.** Two calls reached the data disk from the event loop, outside `WatchedDisk`: each line of `node.log`, and the question for free bytes. The simulator has no log, and its disk answered that question even while it hung.

**Fix.** A thread writes the log. Up to 10,000 lines wait for it, and later ones are dropped. A node ends without an orderly shutdown, so an error is waited for, for at most a second, and only once while the disk is stuck. `Disk.free_bytes` runs off the loop under the same watch as other work, and hangs in the simulator too.

**Test.** `tests/cluster/test_node_log.py`, where a pipe that nobody reads stands for the disk. On real processes the job converges.

**Cost.** One more thread a node. A kill can lose the lines of the last instant.
