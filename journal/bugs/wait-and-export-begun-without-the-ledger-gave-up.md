# `wait` and `export` that began without the ledger gave up after 30 s, whatever `--stall-timeout` said

Status: fixed.
Cases: a later find

**Found by** independent testing of running jobs under faults (model-run).

**Cause.** Both first check that the job exists, and that read had the client's fixed 30 s.

**Fix.** `Cluster.job` takes a `stall_timeout`, and both commands pass theirs. They show the stall meanwhile, and end with status 4.

**Test.** `tests/cli/test_begun_without_the_ledger.py`.

**The fix hid the cause.** An independent tester (model-run) found that both now ended with a bare "no answer from the ledger", without the advice for a ledger that waits, or the complaint about another cluster's keys.
Their timeout cut off the call that would have explained. They now ask why while they wait, so the stall has the last failure and each host's state, and ends no later. Test: `the_stall_says_what_failed...`.
