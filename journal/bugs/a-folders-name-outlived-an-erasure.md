# A folder's name outlived its rider's erasure

Status: fixed.
Cases: none

**Found by** reading, while listing what the ledger holds.

**How it shows.** Input lay in folders such as `card=123`. After that card's erasure, the ledger's log, the dataset's list of added files and each result still had the path.

**Cause.** A path counted as a name and not as data, although the readers make a column of such a folder.

**Fix.** The ledger and the logs get `card=*`, and the whole paths lie in the job's [file of lists](../labels-in-files.md). The bare path is a glob, so draining and forgetting a machine can still look for the files. Folders of dates stay as they are, so a job of unpartitioned or daily files writes nothing more. An erasure puts a salted digest in the dataset's paths, by which a later add still knows the file, and `*` in a result's.

**Other options.** Refusing such folders would refuse ordinary input, and comes too late for the patterns that a client submits. Filing only the private column's folders fails since the list is fixed before the survey finds that column. A hash in the ledger could be tried against ids.

**Limits.** Other names were [hidden later](a-files-name-outlived-an-erasure.md). A drop leaves a dataset's paths as they are.

**Tests.** `tests/cli/test_folders_of_riders.py` and `tests/cluster/test_bare_paths.py`.
