# A request that landed late opened an export to object storage again

Status: fixed.
Cases: none; a lead of independent testing (model-run), by reading

**How it showed.** In a test that sends an export's requests a second time, its hidden `open` object was back after the export had ended. The result stayed whole. But `open` is what stops a node that wakes late from sending its rows, so those could lie in an unfinished upload until the next export there.

**Cause.** `open` was written by a plain PUT, against the rule of [late requests](../late-requests.md) that a key which is deleted is written by an upload that completes once.

**Fix.** It is such an upload now. The first try had no note of it, and `test_a_result_is_whole_wherever_its_export_fails` found the unfinished upload that a failure then left. So it is noted before it is filled, as every draft is.

**Test.** `test_no_late_request_opens_an_export_again` in `tests/cli/test_late_requests.py`, which failed before.

**Cost.** Five more small requests for each export, trial write and report.
