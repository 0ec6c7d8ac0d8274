# After an upgrade, a job that had not been listed took other files than its release would

Status: fixed.
Cases: none yet; part b of `upgrade_changes_waiting_jobs.py` of the testing of the operator's tools

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** A job that 55dcf9d or 56597c8 had accepted converged on 5,897 nonzeros, where its release reads 5,484: it also read `line_changes.txt`.

**Cause.** The stored options date the rules for cells, but the nodes chose files by today's rules alone.

**Fix.** The coordinator keeps only the files that the job's edition took (`search.was_taken`), and so does `verify`. The nodes still list by today's rules, so a lake's table or a file of no known format is refused, and never fitted.

**The same mistake, reversed.** `anomalies` without a cluster listed new input by the result's old rules, which passed over files that `--cluster` and `assign` read. It now lists as they do.

**Test.** `a_stored_job_takes_the_files_that_its_release_would` in `tests/tensor/test_searching.py` checks the rule. The upgrade itself was checked with the tester's script.
