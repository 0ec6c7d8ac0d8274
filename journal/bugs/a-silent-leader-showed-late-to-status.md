# A silent leader took 5.4 s to show in `status JOB` and `jobs`

Status: fixed.
Cases: none

**Found by** independent testing of the core (model-run), which measured 5.1 to 5.4 s against the promised 5.

**Cause.** The silent machine also led etcd, so the first read waited about 1.8 s for an election. `Cluster.job` and the listing of `Cluster.jobs` made that read before the leader's 3.5 s began.

**Fix.** A `status()` that directly follows `Cluster.job` counts from the start of that call. `jobs` counts from before its listing, but leaves the leader at least 2 s, since a long listing takes time with no fault.

**Test.** `a_silent_leader_shows_in_time_although_its_host_led_the_ledger_too` in `tests/cluster/test_ledger_waits.py`, which takes 5.5 s of virtual time without the fix.
With the tester's script, a paused or cut-off leader then showed after 3.5 to 3.7 s, also in three runs where its host had been made etcd's leader.

**Not a bug.** The tester also saw `wait` miss the stall of a paused worker. In four repeats, the job's log has the stall 2.5 to 2.8 s after the pause, and the job running again 0.1 to 0.4 s later. A poll can fall on either side of that.
