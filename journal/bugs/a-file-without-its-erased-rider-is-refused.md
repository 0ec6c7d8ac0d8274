# A file from which an erased rider was removed is refused as changed

Status: fixed.
Cases: the second lead of the datasets' test

**Found by** independent testing of datasets (model-run).

**How it showed.** The manual asks users to remove an erased rider from their input files. Every add that names such a file is then refused. Nothing is lost.

**Cause.** A file is known only by the digest of all its bytes.

**Fix.** In a dataset with an erasure, a changed file is in already if it has just the rows that the dataset has of it. Its readers and the nodes with its tiles each add up hashes of the rows, so nothing is shuffled (`protocol/changes/trimming.py`).
The readers leave out erased riders, and without a key also dropped days and unloaded weeks.

| Option | Why not |
|---|---|
| Skip any smaller file after an erasure | It would pass over real corrections |
| Replace the file's stored rows | Wrong with a key, since the rows that it superseded are gone |

**With a key,** superseded and dropped rows are in the file but not in the tiles, so the sums differ. Both sides then sum their rows by key into an invertible Bloom lookup table, whose difference gives up those rows' keys (`tensor/stored/key_sums.py`).
The file is in if they would change nothing: the files that took its keys have every superseded one, and [no other file has a dropped one](a-changed-file-was-skipped-after-an-erasure.md).
A dropped row that was removed from the file goes unnoticed, like the erased rider's, so what it superseded stays away.

The first fix left these refused:

| Case | Now |
|---|---|
| Over about 150,000 such rows | A table also counts its rows, and the keys are compared in as many shares as that takes |
| A key twice | The count gives up such keys too. The readers list their rows in order, and the last must be the stored one |
| A row that superseded one of its own was dropped or unloaded | Its key is sought in the later files that the add names |
| Its own rows are in an unloaded week | They are stored as they are now, as without a key |
| It has dropped rows, and a week is unloaded | It is read again when the week comes back, so those rows meet the week's keys then. It used to wait for a week that only it could bring back |
| A trimmed `.gz` is unpacked | Its plain digest was that of the untrimmed file, and is now taken anew |

**What nothing can tell.** If a key is neither stored nor in a named later file, the row looks like one that was added to the file, so it is refused. While a week is unloaded its keys are unknown, so a file that has gained its first dropped row is refused.

**Tests.** `tests/cli/test_trimmed_files.py`, `test_a_keyed_file_with_dropped_rows_may_lose_an_erased_rider` and `test_a_trimmed_file_is_known_in_every_packing`.

**Cost.** Comparing a file of six million rows took 0.6 to 0.8 s on three cores, and adding it 0.9 to 1.1 s.
A keyed file whose sums differ is read twice more for each 80,000 such rows, or fewer on over 16 nodes, and dropped rows' keys are sought in the whole dataset. That grows with the square of its size: on a shared machine, 2 million rows with a drop and 300,000 corrections took 34 s, and their add 0.9 s.
