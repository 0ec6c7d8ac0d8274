# An accepted fit failed if its dataset was deleted next

Status: fixed.
Cases: record-4

**Found by** a check of clients' records (model-run).

**How it showed.** `submit` and then `delete` failed the job with "there is no dataset", 10 times of 10.

**Cause.** A job takes its version in its first epoch, and a deleted record no longer describes one.

**Fix.** A deletion waits until the jobs that name the dataset have their version. After a minute it gives up, and names the job.

**Test.** `test_a_fit_that_was_accepted_outlives_its_dataset` in `tests/simulation/test_dataset_notes.py`.
