# A silent node held up each new job

Status: fixed.
Cases: cluster 22

**Found** in the project's own [records](../fair-shares.md#what-remains).

**Cause.** A job's first epoch opens on all nodes, since its size is not known yet. So it waited until a paused node was given up: 4.5 s, or three patiences if many are late.

**Fix.** A queued job leaves out nodes that have been silent for 2 s, and begins its first epoch again if it is still opening on one. The listing asks such a machine only if it would not be whole without it, as for slow machines. A small job's share takes them last.
In the simulator the job has listed its input after 1.9 s. It was not run on real processes.

A shorter silence was not taken, since busy nodes would then cost epochs. A large job needs every node, and waits as before.

**Test.** `tests/simulation/test_needless_waits.py`. The expected failure had made its job large by mistake. With a small one it fails before the fix too, at 4.5 s.
