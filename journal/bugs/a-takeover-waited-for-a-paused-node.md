# A takeover waited a whole patience for one paused node

Status: fixed.
Cases: none

**Found by** the runs with eight failures at full size, whose takeovers took 4.6, 6 and 8.4 s. In the simulator, 3 of 17 takeovers of about 500 nodes beside other failures took 8 s, and the rest 0.3 to 2.2. The log of the last real run, at `c34cfd08`, then showed the same: the lease was taken after 0.3 s, and one paused node was given up after 8.2 s.

**A wrong guess.** We had suspected the handshakes of 500 nodes with their new leader.

**Cause.** No job starts before every node has been heard or given up. The shorter waits need to know through whom a node reports, or that another host misses it. A new leader knows neither of a node that it has never heard, and that only its own machine misses.

**Fix.** A leader that takes over from one that it followed waits 3 s for such a node, as any leader does for a node whose jobs can spare it. All jobs begin a new epoch then anyway. The patience still holds at a cluster's start, on one host, and while over a tenth of the nodes are late. Nothing has changed in when a lease is taken, so it adds no false takeovers.

**Test.** `test_a_node_that_is_paused_just_before_a_takeover_is_not_waited_for_a_whole_patience` in `tests/simulation/test_takeover.py`.
