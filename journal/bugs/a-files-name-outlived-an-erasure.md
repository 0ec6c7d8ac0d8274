# A file's name outlived its rider's erasure

Status: fixed. A dataset's own list of files was [mended later](../erased-names-keep-their-places.md).
Cases: none

**Found by** reading, as the limit of [the fix for `card=123`](a-folders-name-outlived-an-erasure.md).

**How it shows.** Input called `C123.parquet`, or in a folder `C123/`, was in the job's record, its list of inputs, the names of its uploads, its messages and the nodes' logs. The ledger's log keeps all of that, also after an erasure.

**Cause.** A list of forbidden forms, with one entry. Nothing can tell a rider's name from any other before the data is read, and the path is written first.

| Option | Outcome |
|---|---|
| Encrypt paths with the cluster's secret | Not built. It changes no protocol, but every ledger host has that secret, so an erased name could still be read. New keys would also lose the jobs. |
| Hide names that look like codes | Not built. It is one more guess, and `jane-doe.csv` passes. |
| Put every path in the job's file of lists | Not built. Every job of files would need two running machines at its submission, and a stall could not name its data folder. |
| **Keep only the names that cannot be a rider's** | Chosen. They are the cluster's own folders, dates, and a list of words such as `taps` and `part-3`. A word that the list lacks costs a file, and shows nothing. |

**Fix.** `protocol/core/bare_paths.py`. The rest is the [file of lists](../labels-in-files.md) that existed.

- A stall must not wait for a disk, so its whole text comes from the coordinator's memory, and the job's log has the bare one. A failure's is a quote.
- A path in a message may have spaces and commas. It is taken to end only at a suffix, a colon or a line's number, so a log can lose the words after a folder.
- `jobs` and `status` read the paths back. Those of an add that has ended are gone with its lists.
- `forget` reads them too. For an ended add it lists the bare path as a glob, and compares fingerprints.

**What it costs.** A job with such a path sends one small file, and its coordinator saves another, each with one more write of the ledger. Like a job with a filter, it stalls if all copies of that file are lost.

**Limits.** An upload of an earlier release keeps its stored name.

**Tests.** `tests/cli/test_folders_of_riders.py` and `tests/cluster/test_bare_paths.py`. With `--hidden-paths` the simulator hides every path, and judges each write of the ledger. 80 such seeds of fits and 60 of datasets passed.
