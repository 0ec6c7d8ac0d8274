# Nodes that waited for a core were taken for lost

Status: fixed.
Cases: cluster 33

**Found by** independent testing at the users' size (model-run): 1,000 nodes on busy cores showed false stalls, and lost leaders with no fault.

**Cause.** Silence was judged by time alone. The detours and elections that followed took more of the cores.

**Fix.** Nodes and clients [ask the kernel](../crowded-hosts.md) about a silent node of their own host. That entry has the runs, and what failed.

**Tests.** `tests/simulation/test_busy_cores.py`, and `tests/cluster/test_run_queue.py` for real processes.

**Cost.** A node that never gets a core shows as a stall up to 30 s later for each level of the tree above it. One whose loop spins shows about 0.5 s later for each.
