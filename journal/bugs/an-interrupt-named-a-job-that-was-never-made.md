# An interrupted command named a job that was never made

Status: fixed.
Cases: none

**Found by** independent testing of long lists (model-run). An erasure of 19,000 labels got SIGTERM while its list entered the ledger. It said that the job stays on the cluster, but there was no job, and nobody was erased.

**Cause.** The job counted as submitted before its first write. [Pieces](a-long-list-stops-a-ledger-on-thin-links.md) had put up to 125 commits between that and its record.

**Fix.** It counts as submitted just before its record is written. An interrupt during that one commit still names the job, since it may exist.

**Left over.** The pieces that were written stay until the leader sweeps them, after 10 to 20 minutes. They hold hashes of the labels, and `dataset show` does not list them.

**Tests.** `test_a_job_is_announced_after_its_lists_and_before_its_record` in `tests/cluster/test_thin_links.py`, and `test_a_submission_that_ends_before_its_record_is_written_names_no_job` in `tests/simulation/test_submitting_in_outages.py`.
