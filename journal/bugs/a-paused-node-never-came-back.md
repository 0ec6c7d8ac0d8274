# A paused node once never came back

Status: open.
Cases: none

**Found** by a model-run check at `7edea56a`, on a host with three times as many busy processes as cores.

**How it shows.** A machine with a node and a member of etcd was paused for 7 s during a refresh. After it was resumed, its node stayed silent for the two minutes that it was watched, and logged nothing. The jobs went on without it, with right answers.

**Cause.** Unknown. 112 more such pauses did not show it again, so no stack was taken. By reading, every wait of a heartbeat ends within 35 s, also when its peer is excused for a busy core, and a failed one is logged. So the event loop itself probably stood still, as it once did [under a lock](a-finalizer-deadlocked-a-node.md). No such lock was found.

**What bounds it now.** A thread looks at the event loop every 10 s (`cluster/processes/loop_guard.py`). After nine looks without a turn it logs every thread's stack and ends the node, which its machine starts again. It counts looks and not seconds, so a pause ends no node. It cannot help if the interpreter's lock is what is held, or if the guess about the loop is wrong.

**Test.** `tests/cluster/test_loop_guard.py`, with a planted deadlock.
