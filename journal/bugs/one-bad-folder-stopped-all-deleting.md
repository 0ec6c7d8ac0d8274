# One folder that could not be removed stopped a node's deleting for all later jobs

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**Cause.** The sweep went through the jobs oldest first, ended at the first error, and logged it at a level that is not kept.

**Fix.** An error holds up neither the job's other folders nor other jobs. It is logged once, and tried again at each sweep.

**Test.** `a_folder_that_cannot_be_removed_keeps_no_other_jobs_files` in `tests/simulation/test_leader_duties.py`.
