# An open result answered from its replacement, and a command with another job's result

Status: fixed.
Cases: clients-2, clients-19, clients-22

Found by independent testing of the clients (model-run). After an `--overwrite`, `previous_factor` and `assign` used the replacement, and one loop over `parts` gave 30 rows of each job. A throttled report landed in a replacement that had been exported without
stations, and named them. An overtaken `wait --out` printed the other job's result, and took its exit status from it.

**Cause.** A result was known by its path. Some readers checked `result.json` before they read, none afterwards, and writers opened the path anew.

**Fix.** Footers are read before the check. Each later read opens its file and compares the inode, size and time with those of the file that had the footer; if they differ, it checks the version and the footer.
Checking `result.json` at each row group was the first idea, but that file lists every input. `just_written` compares the summary that it opens with the one that was written, and fails otherwise, so that a script does not go on to delete the job.
A report in a folder is checked once its draft lies inside the result, so a later replacement takes the draft with it. In object storage the report is a draft that any export aborts.
A report beside a failed replacement's mark now counts as the result's own: it used to block the export that would have mended the prefix.

A second tester (model-run) found that the same version, exported again without a mode, passed for unchanged, so a slow report put that mode's labels into the stripped folder. The check now compares the omitted modes too.

**Tests.** `tests/cli/test_public.py`; `tests/client/test_open_results.py`; the tests of reports in `tests/cli/test_object_trouble.py`; `test_an_export_that_is_overtaken_does_not_answer_with_the_other_job`.

**Cost.** One `fstat` for each row group, and one more reading of `result.json` for each factor and each export.
