# A stall of a moment let a later large job take the place of one that was running

Status: fixed.
Cases: none; a lead of the last test of running jobs

**Found by** independent testing of running jobs under faults (model-run), which saw it once. In the simulator, on two machines, it came in 6 of 30 restarts that took up to 3 s.

**Cause.** With too few machines, the running job stalled and left the line. The next took the turn, only to stall in the same way. If the machine came back meanwhile, that job kept the turn, and the first waited for all of it.

**Fix.** While fewer than two machines can be used, a job stalls without taking a turn.

**With it.** A listing waited 30 s, with no stall shown, for a paused machine outside its view, such as a drained one. It now waits only until the leader gives that node up.

**Tests.** `tests/simulation/test_brief_stalls.py`.
