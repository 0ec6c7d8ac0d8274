# The metrics said `up 0` when a job was deleted during a scrape

Status: fixed.

**Found by** independent testing of the clients (model-run), in 2 of 3 to 5 aimed scrapes. Each `assign --cluster` ends with such a delete.

**Cause.** The snapshot lists the jobs and then asks about each. "Was deleted" is an error, and any error counted as a cluster that does not answer.

**Fix.** That job is passed over. **Test:** `test_a_job_that_is_deleted_meanwhile_is_no_trouble` in tests/cli/test_dashboard_page.py. **Cost:** none.
