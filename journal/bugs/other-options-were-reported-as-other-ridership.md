# Changed options were reported as changed ridership

Status: fixed. Cases: reports-3.

**Found by** independent testing of the report and the dashboard (model-run). A new `--leave-out` gave -19%, and `--value cents` +19,823%.

**Cause.** A warm start recorded nothing of how the earlier input was read.

**Fix.** It carries a digest of each option that decides what counts. The export compares them, keeps the names of those that differ, and drops the digests, from which a short list could be guessed. Counts are then not compared, and the page and `track` say why.
A list of erased riders grows in most weeks, and must not end all comparisons. So that alone allows them while the total is within 5%, with the notice.

**Tests.** tests/cli/test_later_questions.py. A warm result of an earlier release has no such record.
