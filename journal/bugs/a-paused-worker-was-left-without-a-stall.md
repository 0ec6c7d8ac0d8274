# A paused worker was left as slow, without a stall

Status: fixed.
Cases: none. Independent testing (model-run) saw it three times on real processes.

**How it showed.** The log had only "moving work to other nodes, since m0 hardly answers". With speeds measured, 1 of 12 simulated pauses did the same, and none of 12 cuts.

**Cause.** A trial of speed and the heartbeats both give a silent machine up after about 2.5 s. If the trial came first, the epoch ended as for a planned move.

**Fix.** A job that leaves a worker which has been silent for 2 s stalls with "no answer from NODE".

**Cost.** A machine that is too starved to send heartbeats shows that stall too.

**Test.** `test_a_paused_worker_shows_as_a_stall_also_if_it_first_fails_a_trial` in `tests/simulation/test_stragglers.py`.
