# A waiting job held up every stop

Status: fixed.

**Found by** independent testing of SIGTERM's handover (model-run).

**How it showed.** While a job waited for an absent machine's input, every other machine used up its 25 s after SIGTERM, and never left the roster. Even on an empty cluster a stop took 2.2 s.

**Cause.** A drain waits for each job that `may have input on it`, which is any that has not listed. And the leader looked at drains only at its repairs' turn, every 2 s.

**Fix.** A machine that is stopping does not wait for such a job if it is queued or stalled. Nothing is left out by that, since a machine that may have input is not forgotten. A notice also wakes the repairs.

**Tests.** `neither_a_waiting_job_nor_the_repairs_turn_holds_up_a_stop` in `tests/simulation/test_leaving.py`.
The planted bug of that file was then no longer caught. Its test held up `Copy`, which the leader gives itself without the network, so it had passed by the phase of the two timers. It now holds up `Get` too, as does the test without the bug.
