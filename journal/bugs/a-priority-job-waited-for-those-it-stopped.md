# A job with priority waited for the jobs that stood still for it

Status: fixed.
Cases: core-4

Found by independent testing of the core (model-run). Beside two others, a `gaussian` job of 3.4 s took 15.9, on nodes that were mostly idle.

**Cause.** A node has two turns for such losses, and the other jobs' threads kept both while they gave way.

**Fix.** A thread that stands still lends its turn. Two turns for each job would have been simpler, but many jobs would then starve the node's event loop, which the turns are there to prevent.

**Test.** `tests/cluster/test_turns.py`. In one run of the case on busy cores, the job took 10.3 s in company and 13.7 alone.

**Cost.** A few threads may be in the middle of their work at once, each with its temporary arrays.
