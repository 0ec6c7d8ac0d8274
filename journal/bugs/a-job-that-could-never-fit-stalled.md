# With a dead name in the roster, a job that could never fit stalled

Status: fixed.

**Found by** independent testing (model-run) at `6a687fa`.

**Cause.** A shortage of memory was put down to the absent nodes whenever there were any, however large it was.

**Fix.** A host's need falls at best in proportion to the nodes that join in. If a host with all its nodes would still be short then, the job is refused. Otherwise it stalls as before, since the machine may return.

**Test.** `test_a_job_waits_for_a_dead_machine_only_if_that_could_make_it_fit` in `tests/simulation/test_room.py`.
