# A machine that was set aside withheld its input

Status: fixed.
Cases: none

**Found by** the tests of own disks, which restart one machine several times, and confirmed on real machines by a model. Nothing was lost or wrong.

**How it showed.** After three restarts in two minutes, a machine was up, but a job on its local files stalled with `no usable node can read FILE, which is on m3`, for as long as it was set aside: 30 s at first, and then twice as long each time.

**Cause.** A stalled job tried again with the drained nodes as readers, but not with those that were set aside.

**Fix.** They read too, and still get no work or copies. One that was set aside for a cut does not, since its rows might not arrive. The same real job then ended in 2 s (one run).
The cost is that a holder which goes on crashing can cost an epoch each time, where the job used to sit still.

**Tests.** `a_machine_that_is_set_aside_for_restarts...` and `a_job_outlasts_a_holder_that_keeps_restarting` in `tests/simulation/test_declared_folders.py`. `tests/cli/own_disks.py` no longer turns setting aside off.
`a_machine_that_keeps_crashing_is_not_offered_the_lease` used this bug to stall its job, and now uses a lost mount on the same machine. Its assertion is unchanged, and it still catches its planted bug.
