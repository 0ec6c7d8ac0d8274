# The wait of a stalled job counted against `--time-limit`

Status: fixed.
Cases: none

A lead from independent testing (model-run), by reading, and then shown in the simulator. A job that waited 100 s for the machine that held its input had no time left when that came back,
and ended `stopped` with an untrained model.

**Cause.** The coordinator booked all time but the queue's to the current phase, and the limit goes by the sum.

**Fix.** A stalled job has given up its nodes, as a queued one has. `JobWriter.idle` books none of that wait, so `result.json` shows it under `wait`.
Recoveries still count, and so does a stall during which the job holds its nodes, such as training with full disks. Otherwise a job that keeps failing would never end.

**Test.** `test_a_job_that_waits_for_a_machine_keeps_its_time`, in `tests/simulation/test_time_limits.py`. It was not run on the real programs.

**Cost.** A job with a limit can end later by the clock, by the length of its stalls.
