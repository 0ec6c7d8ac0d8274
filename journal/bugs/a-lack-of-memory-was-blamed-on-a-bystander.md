# Kills for lack of memory failed a job that was not using the node

Status: fixed.
Cases: a later find

**Found by** independent testing of clients' records (model-run).

**How it showed.** A job waited for a machine. An idle node was killed for memory three times, and the job failed.

**Cause.** If no job in the line had used the node, all active jobs were blamed. That was meant for a killed leader, whose successor knows no shares.

**Fix.** The job to blame is noted when the node is given up, and may be none. For a kill before this leader began, it is those whose record had the node as a worker. A first try read `workers` when the node returned, by when the next epoch had already dropped it.

**Test.** `a_job_that_waits_is_not_blamed_for_a_node_that_runs_out_of_memory` in `tests/simulation/test_leader_duties.py`.
