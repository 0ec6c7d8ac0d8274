# The order of a dataset's files

**Problem.** With a key, corrections were lost when a file was sent again, renamed or moved, or came as a table. Stored files kept the order of their first paths, and each new file was fitted in among them, at a cost of stored files times new ones.

| Option | Outcome |
|---|---|
| The order of the adds | Rejected. A late file would undo corrections, and a fit of the files would differ. |
| Keep the stored order, and place new files by bisection | Rejected. It mends the cost, but `day-9` would still beat `day-10` after both are renamed. |
| Sort by present paths, and read again what has risen | Built first. Moves took corrections back in silence, and two rules that told archives from renames by the paths' shapes [each missed some](bugs/a-file-that-moves-up-takes-back-its-corrections.md). |
| The same, but ask once if two files that share a key change places | Chosen. Renames that reverse no such pair need no word. |

An earlier entry rejected present paths because they reorder files, and a superseded row is gone. But a key's winner changes only if some file passes one that took a key from it. So each file notes up to 32 of those, and is read again if it passes one. With more, or from the previous release, any that it passes counts. If it must be read and is not named, the add is refused.

**A move before the correction.** A new file loses to a moved one unasked only if it would have lost before the move too, or lies nearer to its present path, as after a move of the whole feed.
A new file that wins by path is not asked about, even if it wins only since the other has moved. The order of the adds and a fit agree there, and asking would stop an inbox with fixed names every night.

**Moves.** One recognized file says little about its folder, since a file that is sent again looks the same. So up to 16 of the folder's other files are looked for at both places. If none is found, the folder has moved, unless the two are of one series, such as two days. If the choice would change a row, the user is asked.

**Series.** Folders that differ only in numbers used to be one series, which hid a move from `v1/` to `v2/`. Now they are one if they differ only in a date, or once two of them are stored. So numbered batches whose files are gone need a word at most once.

**Tables.** No total order suits them: `bus/3` follows a table, which follows `rail/1`, which follows `bus/3`. But only the rows of one key are ever compared. Among those, the last table supersedes all that was added before it, and later files go by path.

**Dated names.** After `export-2025-03/2025-03-05.csv` is gone, `export-2025-04/2025-03-03.csv` sorts later by its folder and earlier by its name. If they share keys and only one such folder is stored, the user is asked.
Asking for any names would stop a feed of `DATE/part-N.csv` on its second night, and asking with many stored folders would stop one that exports old days again.

**What nothing can tell.** If the files are `part-5.csv` and `part-3.csv`, the cluster gets the same paths, bytes and order of adds as for next month's correction. The later one counts, and `--moved` says otherwise.
`test_an_unseen_move_between_dated_folders_must_be_declared` in `tests/cli/test_dataset_order.py` has both cases, the second as an expected failure.
