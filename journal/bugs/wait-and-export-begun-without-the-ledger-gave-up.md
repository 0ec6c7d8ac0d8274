# `wait` and `export` that began without the ledger gave up after 30 s, whatever `--stall-timeout` said

Status: fixed.
Cases: a later find

**Found by** independent testing of running jobs under faults (model-run).

**Cause.** Both first check that the job exists, and that read had the client's fixed 30 s.

**Fix.** `Cluster.job` takes a `stall_timeout`, and both commands pass theirs. They show the stall meanwhile, and end with status 4.

**Test.** `tests/cli/test_begun_without_the_ledger.py`.
