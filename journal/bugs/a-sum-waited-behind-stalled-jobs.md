# `anomalies --cluster` waits silently and without end behind stalled jobs

Status: fixed.
Cases: none; `anomalies_waits`, of the last test of stuck jobs.

**Found by** independent testing of stuck jobs (model-run).

**How it showed.** Three small jobs were stalled in training on full disks. `anomalies` said "reading the input" and no more, until it was ended after 150 s, and again after 120 s. Its sum needs no disk.

**Cause.** A job that stalls in training keeps its nodes. `sum_on_nodes` borrows nodes by the rules for jobs, and asks again for as long as the loan has no workers.
A queued job asks `Allocation.stalled_holder` and reports the stall. `Allocation.lend` does not, a `Loan` has no place for a reason, and the command has no `--stall-timeout`.

**Fix.** While a job that holds nodes is stalled, a loan counts only the jobs that work and the other loans. So it also passes the jobs that are queued behind the stalled one. Naming the stall and giving up after a timeout
was the other way, and would have left the user without an answer that the cluster can give. `assign` is a job: it shows `waiting for job ID, which is stalled`, and has `--stall-timeout`.

**The same mistake in the queue.** A job showed that stall only if every job with nodes was stalled. So a large job behind a stalled large one stayed `queued` for as long as small jobs ran. It now looks at the large jobs alone.

**Test.** `tests/simulation/test_summing_behind_stalls.py`. The expected failure accepted either fix; the test now requires the sum within 10 s.

**Cost.** A recovery shows as a short stall, in which a large sum can start beside a large job, and slow it.
