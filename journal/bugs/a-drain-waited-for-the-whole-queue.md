# A drain waited for the whole queue

Status: fixed.
Cases: `dataset_history.py --seed 809`, from independent testing of the record (model-run).

**How it showed.** Once, on busy cores, a drained machine was not safe to stop after 120 s. A job that was submitted after the drain "may have input on it".
That run did not repeat. Four drains under the same seed took 24 to 58 s, most of it for jobs that waited their turn.

**Cause.** Every job that the leader knew at its first look after a drain was in the way until it had listed its input, and every change of a dataset until it had ended. That held also for a job without files, or with all of them in shared folders. A new leader, or another drain, looks again, and so takes in the jobs that have come since.

**Fix.** A job that has yet to list its input is in the way only if it reads files, and the machine may have a folder of its own. A change that has had no epoch gets its nodes after the drain, and is not waited for.

**Cost.** None known. A machine with its own folder still waits for such jobs, since they may need it.

**Test.** `test_jobs_that_wait_their_turn_keep_no_machine_that_cannot_have_their_input` in `tests/simulation/test_drains.py`.
