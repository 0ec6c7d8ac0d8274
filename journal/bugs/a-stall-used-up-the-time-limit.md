# The wait of a stalled job counted against `--time-limit`

Status: fixed.
Cases: none

A lead from independent testing (model-run), by reading, and then shown in the simulator. A job that waited 100 s for the machine that held its input had no time left when that came back,
and ended `stopped` with an untrained model.

**Cause.** The coordinator booked all time but the queue's to the current phase, and the limit goes by the sum.

**Fix.** A stalled job has given up its nodes, as a queued one has. `JobWriter.idle` books none of that wait, so `result.json` shows it under `wait`.
Recoveries still count. Otherwise a job that keeps failing would never end.

We first let a stall count if the job held its nodes meanwhile. The manual has no such exception, and independent testing of the core (model-run) showed that 35 s of full disks, or without the ledger, ended a job of 5 s as `stopped`.
Now the clock also stands while a version is refused, and once a write has waited 2.5 s for the ledger. The controller's deadline moves by as much.

**Test.** `test_a_job_that_waits_for_a_machine_keeps_its_time`, in `tests/simulation/test_time_limits.py`. It was not run on the real programs. `test_stalls_and_limits.py` has the stalls within an epoch, and the tester's job converged after either, in one run each.

**Cost.** A job with a limit can end later by the clock, by the length of its stalls.
