# `anomalies --cluster` waits silently and without end behind stalled jobs

Status: open.
Cases: none; `anomalies_waits`, of the last test of stuck jobs.

**Found by** independent testing of stuck jobs (model-run).

**How it showed.** Three small jobs were stalled in training on full disks. `anomalies` said "reading the input" and no more, until it was ended after 150 s, and again after 120 s. Its sum needs no disk.

**Cause.** A job that stalls in training keeps its nodes. `sum_on_nodes` borrows nodes by the rules for jobs, and asks again for as long as the loan has no workers.
A queued job asks `Allocation.stalled_holder` and reports the stall. `Allocation.lend` does not, a `Loan` has no place for a reason, and the command has no `--stall-timeout`.

**What a fix needs.** Either `lend` lends the nodes of stalled holders, if their memory allows, or `Loan` names the stalled holder, and the client shows that and gives up after the stall timeout.
The first gives the user an answer. No fix was tried, for lack of time.

**Test.** tests/simulation/test_summing_behind_stalls.py is expected to fail. It accepts either fix, and shows that the same sum is made once the job has gone.
