# A file that was compressed and unpacked again was not recognized

Status: fixed.
Cases: none

**Found by** independent testing of the fixes (model-run).

**How it showed.** Add, `gzip`, add, `gunzip`, add: the last was refused, since `a.csv` shared its keys with `a.csv.gz`.

**Cause.** The second add replaced the file's digest by that of the compressed bytes.

**Fix.** The notes keep the first digest too, as `plain_digest`, and files are paired by it. A file that was already compressed at its first add has none.

**Test.** `test_a_file_is_known_after_it_is_compressed_and_unpacked_again` in `tests/cli/test_ordinary_adds.py`.

**A lead that was left as it is.** The same check noted that the labels `1:01` and `1:01:00` in one file are now refused. A file that was joined from two exports looks just so, and the refusal names `--exact-labels`.
