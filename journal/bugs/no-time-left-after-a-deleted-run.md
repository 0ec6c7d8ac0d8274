# The dashboard had no time left for a weekly job whose last run was deleted

Status: fixed.
Cases: none

**Found by** independent testing (model-run). The manual's weekly script deletes its job, so its fits never had an estimate.

**Cause.** The estimate needed an earlier job of the same name, submitter and modes, and [`delete` removes those](delete-left-names-in-the-ledger.md).

**Fix.** A deleted fit's record keeps its seconds beside its ranks, loss, method, nonzeros and number of modes. Where no kept job is alike, the dashboard goes by the latest deleted one that agrees in those.
A digest of the names would match more closely, but could be guessed. The dashboard cannot remember jobs itself, since it looks only when it is asked.

**Cost.** Six values in each deleted fit's record, and one more listing of the jobs for a snapshot while one runs.

**Test.** `test_the_weekly_job_shows_its_time_left_after_the_last_was_deleted` in `tests/cli/test_open_figures.py`.
