# A client or machine of an earlier release rewrote newer jobs without their newer fields

Status: fixed.
Cases: operator-7, operator-12

**Found by** independent testing of the operator's tools (model-run). An old client's `restart` dropped `--leave-out`, and the job converged with the cards that were to be left out. An old node that held the lease for some seconds pruned two of three ranks. After going back a release, squeezed blocks were read as empty and the job failed for good.

**Cause.** Three releases added fields and a new layout of blocks, and kept format 1. An earlier release checks only that number, drops what it does not know, and writes the rest back.

**Fix.** Ledger values and the nodes' files are written as format 2, and format 1 is read as it stands. The wire's greeting changed too. Raising the number alone left two holes:

- A job that the new release had not yet written still had format 1, with fields that an older one would drop. So each new leader rewrites all such jobs, and leaves a mark so that the next need not look.
- The other way round, one job from a *new* client would have ended each *old* leader in turn, at its scan of the jobs. So nothing is written, but the lease, while the lease has format 1. The client waits its 30 s and says why.

We considered a check of the release in the client alone. That does nothing for the releases that are already out, which are the problem.

**Test.** tests/upgrade/test_strangers.py, with all four releases. tests/upgrade now also opens what b34adea stored. To catch its jobs running, the test has to keep its controller from guessing that a fit is at rest.

**Cost.** There is no going back once this release has led a cluster. `cancel` and `delete` on an earlier release's stopped cluster need the cluster to have been started once. Each process reads the lease once before its first write.
