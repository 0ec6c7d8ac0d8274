# `anomalies` ignored `--earlier` and asked for it again

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). The result's week had been dropped from its dataset, and 8 of 5,000 riders had been erased. `--earlier` with that week's files changed nothing and said nothing. e85b66e does the same.

**Cause.** The dataset might differ from the result's total by 2%, for erasures and late rows, but its files only by 0.1%. Input that failed was refused only for results of files.

**Fix.** The files are cut to the result's dates and get the same 2%. A result without dates keeps 0.1%, since any other week would pass. An `--earlier` that is needed and cannot be used is refused, with both totals or the reader's error.

**Cost.** A script that gave a useless `--earlier` now ends with status 2.

**Test.** `test_the_files_of_a_dropped_week_are_used_or_refused` in `tests/cli/test_weekly_questions.py`.
