# No stall showed when the nodes were cut off from the ledger and the client was not

Status: fixed.
Cases: none; `queued_without_a_leader`, of the last test of running jobs

**Found by** independent testing of running jobs under faults (model-run).

**How it showed.** `wait --stall-timeout 10` still waited after 90 s, on a job that was `queued` behind nothing. It now ends with 4 after 11 s. In the simulator a running job had not shown it within 5 s either.

**Cause.** Stalls are written to the ledger, which these nodes cannot do. The client inferred one only from silence, and the last leader still answered.

**Fix.** A leader whose renewal is 4 s overdue says so in its answer about any job, even one that it has never heard of. Where there is no leader, `wait` and `fit` show a queued job as stalled once it has had no coordinator
for 3.5 s. They look at the record meanwhile, since a job that has just failed has none either.

**Test.** `tests/simulation/test_nodes_without_the_ledger.py`.

**Later.** `status` now waits for a queued job's coordinator too, and shows the stall. That is `test_one_look_at_a_queued_job_shows_that_nobody_leads`.
