# A ledger that goes back while no node runs can pass unseen

Status: open.
Cases: cluster 11

**Found by** a reading of the project's own records (model-run).

**How it showed.** In the simulator: all nodes stop, the ledger goes back, and all start. A confirmed add was gone without a word, and so was a job.

**Cause.** Only a leader or successor that ran throughout [remembers the ledger](../ledger-rollbacks.md).

**Why it is open.** It is mended for datasets. The nodes' saved records were consulted only if the ledger's version lacked files. Now any later version that is whole on the disks is taken up, unless the operator has restored or given up history, and `status` says so. A change is covered from the leader's next sweep on, a few seconds after its commit. A lost job that had files shows as a stray. One without files leaves no trace anywhere, and [the vote itself cannot be prevented](a-ledger-host-restored-with-its-memory-votes.md).

**Test.** `test_an_add_that_the_ledger_lost_while_no_node_ran_comes_back_from_the_disks` in `tests/simulation/test_operators_steps.py`. `test_a_job_that_the_ledger_lost_while_no_node_ran_is_missed` in `test_open_limits.py` is expected to fail.
