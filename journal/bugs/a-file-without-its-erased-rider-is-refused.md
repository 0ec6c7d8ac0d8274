# A file from which an erased rider was removed is refused as changed

Status: open.
Cases: the second lead of the datasets' test

**Found by** independent testing of datasets (model-run).

It is fixed, except for a file with a key, some of whose rows were superseded or dropped.

**How it showed.** The manual asks users to remove an erased rider from their input files. Every add that names such a file is then refused. Nothing is lost.

**Cause.** A file is known only by the digest of all its bytes.

**Fix.** In a dataset with an erasure, a changed file is in already if it has just the rows that the dataset has of it. Its readers and the nodes with its tiles each add up hashes of the rows, so nothing is shuffled (`protocol/changes/trimming.py`).
The readers leave out erased riders, and without a key also dropped days and unloaded weeks.

| Option | Why not |
|---|---|
| Skip any smaller file after an erasure | It would pass over real corrections |
| Replace the file's stored rows | Wrong with a key, since the rows that it superseded are gone |

**Still open.** Superseded rows are in the file but not in the tiles, so the sums differ, and the file is refused as before. With a key, so is one whose filtered rows were dropped or erased, and [one with rows of dropped days or unloaded weeks](a-changed-file-was-skipped-after-an-erasure.md).
A trial add that is never committed would settle them, but a job has one list of files, on which its nodes' drafts depend. That was not built.

**Tests.** `tests/cli/test_trimmed_files.py`, whose last is expected to fail. So is `test_a_keyed_file_with_dropped_rows_may_lose_an_erased_rider` in `tests/cli/test_untidy_feeds.py`.

**Cost.** Comparing a file of six million rows took 0.6 to 0.8 s on three cores, and adding it 0.9 to 1.1 s.
