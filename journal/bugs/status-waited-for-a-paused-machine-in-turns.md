# `status` without a job waited for one paused machine several times, and showed the stall late

Status: fixed.
Cases: a later find

**Found by** independent testing of the ledger's fixes (model-run), with a whole ledger host paused under a running job.

**Cause.** The command listed the nodes, then the jobs, then each job's progress, and each step had its own timeout for the silent machine. The new note on ledger members added 3 s after the first step.
By the constants that came to 9.5 s with a paused coordinator, against the promise of 5 s. The fault tests ask for one job's status, which has one deadline.

**Fix.** Nodes, jobs and members are asked at once, and the jobs share one deadline, as one job's status does. With only that, the first answer came after 4.9 and 5.1 s on a busy machine, where it had taken over 8 s. So the nodes' list keeps to the same 3.5 s.

**Test.** `tests/simulation/test_stalls_in_time.py`: `...waits_for_a_paused_coordinator_only_once`, by the simulator's clock.

**Cost.** After a silent leader, a node has 1.5 s to answer before `status` lists it as down, and not 2 s.
