# A job that waited through an upgrade failed on a question that its release did not ask

Status: fixed.
Cases: none of the first round; the column of `upgrade_changes_waiting_jobs` in the second

Found by independent testing of the operator's tools (model-run). A job that an earlier release had accepted, with a column `count_per_hour`, was refused after the upgrade.

**Cause.** The stored edition dated the rules for cells, but not the doubts about columns.

**Fix.** The doubts about counts, prices, stored indexes and pivoted tables apply from the edition that brought them. So does the search for shared rows, for jobs. Which files such a job lists is another matter, and not changed here.

**Test.** `test_a_waiting_job_is_not_asked_what_its_release_did_not_ask`, at `fe49e0b7`.

**Since then.** The reader's editions were deleted, with that test. A waiting job of an earlier release is read by today's rules, and may be asked today's questions.
