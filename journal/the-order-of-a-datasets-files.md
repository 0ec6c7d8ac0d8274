# The order of a dataset's files

The present design is [the declared order](#a-declared-order). The first part tells of the one that it replaced.

## By present paths, until `fe49e0b7`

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

## A declared order

**Problem.** Sorting by present paths made every add work out what had happened to the files. Four passes of fixes each met new cases. One wrong answer and two refusals of ordinary feeds stayed open, and their pages show that the same paths and bytes can need opposite answers. [The inference](../experiments/inferring_moves.md) is deleted.

**Rule.** `--order name`, `added` or a column says which row of a key counts. A file's place is fixed at its add, and known bytes are skipped. So a move can no longer change a row, and no file is read again for one.

That alone lets a file that is rewritten under a later name take back corrections. Nothing about the file tells, but its rows do: they have lost before.

| Guard | Outcome |
|---|---|
| Keep the losing rows as cancelled rows of their tiles | Not built. Merges remove those, rows that lose within an add are never stored, and it would tie the guard to the tiles' layout. |
| A hash of every losing row | Not built. Each row of a rolling export loses to its equal, so it would keep more hashes than rows. |
| A salted hash of each row that lost to a different one, in files by week and range | Chosen. A row's hash includes its time, so an add reads only the files of its own weeks, and hashes only rows whose card and day have an entry. |

A row that comes back is either a revert or an old copy, so the add asks once, and `--reverts` or `--no-reverts` is remembered. An erasure must find a row's hash by any of its labels, so each entry also has 64 bits of each label's erasure digests. A lost row took 23 bytes on the disk, with three columns of labels.

To tell a correction from a repeat, an add needs all columns of the stored rival. Reading those with the keys would cost every add, and so would joining each file's list of stations. So it compares keys first, and reads the rest only of files in which one has matched.

| Seconds for five nightly adds of 2 million taps, with random keys | `fe49e0b7` | Now |
|---|---|---|
| No row loses | 3.3, 3.2, 3.2 | 3.4, 3.5, 4.0 |
| The same again, nine times each: least, median and greatest | 3.2, 3.6, 4.0 | 3.2, 3.6, 3.9 |
| 1% correct the day before | 3.7, 3.3, 3.7 | 4.7, 5.3, 6.0 |
| Each file repeats the day before | 9.0, 9.8, 10.3 | 11.4, 11.5, 12.8 |

These ran in turns, on three nodes and four cores of a busy host. Corrections cost about 0.3 s an add more, which was not profiled.

**Wrong guesses.**

- *A fixed order needs no question about names.* After `day-9.csv` is renamed to an ISO date, the next day's corrections sort before its place, and would lose in silence. So would all corrections after a feed moves to a folder that sorts first. An add therefore asks for `--order` once, if nobody has said it, two files' rows really differ, and the stored file's name is in doubt. Asking whenever a new row loses would refuse every late file.
- *Known bytes can always be skipped.* A feed may undo a correction by sending the first file again, beside its first copy. Skipping that brings back a mended wrong answer. So such a copy gets the question on reverts, but only if the first was corrected and is still in place.
- *A winner that equals the stored row, with another row between them, is a revert.* That refused a merged file with both a row and its correction. The row between must be from another file, and must not have lost before.
- *Any difference makes a correction.* With `--order exported_at`, every repeated row would have left a hash. The column now counts in the hash, but not in that test.

**Days without hashes.** Corrections that an earlier release stored have none, so at first a rewritten file took those back unasked, where `fe49e0b7` mostly asked. A hash also goes with its row's day, so the old row of a tap that was moved out of a dropped day could return and remove it. Damage, a full disk, another `--dated-by` and `--reverts` lose hashes too.

The record now has one day, before which hashes may be missing. An add that would replace a row by a different one stops if either is of an earlier day. `--settled-before DATE` moves that day, and with `--no-reverts` the earlier rows of that add lose, and get their hashes.

| Option | Outcome |
|---|---|
| Hash the cancelled rows that are still stored | Not built. Merges have removed some, and rows that lost within an add were never stored, so it would need the question as well. |
| Ask only about stored files that have won a key | Not built. `e85b66e` noted no winners, and `fe49e0b7` none within a file. A rolling export also moves the guarded rows into a new file, and a mark that followed them would never end. |
| Answer with the words for reverts alone | Not built. `--no-reverts` would discard the night's true corrections, and `--reverts` would lift the guard for good. |
| Ask by the rows' days, and take a date as the answer | Chosen. It needs nothing of the old notes, a nightly feed says it once, and older days stay guarded. |

The price is that an upgraded dataset asks once even if it never had a correction. The time of these adds was not measured.

## Rows that have left

**Problem.** At first each drop moved that day up to its own date. So on a new dataset, the first correction that moved a tap into a dropped day stopped the adds, after every drop. And two old rows still returned unasked: one whose correction had no hash and was gone, so that it had no rival; and one of an erased station, whose hash had gone with the erasure, and which removed its correction.

Nothing of a dropped or erased row may be kept (D4). So the question is what the rows that stay can tell. A new row that is not stored matters only if it removes a stored rival. It is an old copy only if it met that rival before, or had left before the rival came.

| It may be old if | What tells |
|---|---|
| It lost to the rival, and its day was dropped | A *mark*: a hash of each winner over a row of another day. It lies in the winner's week, has nothing of the loser, and passes to later winners. |
| Its day was dropped before the rival came | Each file notes the days that had been dropped at its add. |
| It has an erased label outside the key | One bit for each file that came after such an erasure, and one for whether any row was ever corrected |
| Its day has no hashes, and rows have left since | Nothing. It is asked about even without a rival. |

All other corrections into dropped days pass. Those that may be old are refused with the words to type, and a date among the dropped days is remembered across later drops. A date that answers an upgrade is not, or it would lift this guard for good.

| Option | Outcome |
|---|---|
| Keep the loser's hash as long as its winner is stored | Rejected. With the salt beside it, a tap's second and station can be tried out, so the dropped row would stay. |
| Turn a hash into a mark when its label is erased | Rejected. Only the erased label's rows would have one, which tells where they were. |
| Mark every winner | Not built. It doubles the hashes, to spare a question that needs an erased station. |
| Note for each file the days of the rows that it beat | Not built. One tap that crosses midnight would put its whole file in doubt. |
| Take a file that has only rows with rivals for corrections | Rejected. An old file can be cut to just those. |

**Wrong guess.** With marks in place the question still came, since a file of hashes that left with its week was booked as lost.

**What cannot be decided.** In each case, two histories leave the same dataset and bring the same file, and need opposite answers.

| The add | One history | The other | So |
|---|---|---|---|
| Moves a tap into a day that was dropped before the tap came | The row is new. | It was among the dropped rows, and the tap corrected it. | It counts, [unless something suggests an old copy](bugs/ordinary-events-stopped-a-dataset.md). |
| Replaces a row of a day without hashes, after `--settled-before` | A correction | An old file | The user has said that it counts. It is [asked about](bugs/settled-days-had-no-guard.md) if it mostly repeats a corrected file. |
| Has a file that sorts after a feed's vanished folder | The feed's next file | A late file of the feed, which has moved | It counts, as in a fit of those paths. `--moved` says otherwise, and `--order COLUMN` is immune. |
| With `--order COLUMN`, has a new key on a kept day | A late row | Its correction came first, and was dropped. | It counts, as D3 says. |

Refusing the last two would refuse every next file or late row. For the last, the greatest cell among the dropped rows could be kept. But a column of versions has its greatest in every week, so all new rows would be in doubt.

**Tests.** `tests/tensor/test_contests.py` holds seeded histories against a plain account, for each order and each answer, and counts the hashes after drops and erasures. `tests/simulation/test_lost_rows.py` has their files under faults, and `tests/upgrade/test_dataset_order.py` what two releases stored. `tests/upgrade/test_unhashed_corrections.py` rewrites their files in seven ways, and `tests/cli/test_forgotten_hashes.py` has drops, erasures and `--reverts`.

## Cases that the manual leaves out

- The same is asked of a second copy of a corrected file beside its first, and of a corrected table that is added again.
- With `--reverts`, a second copy beside the first is a file of its own, and no hashes are kept.
- An add asks for `--settled-before` if a row's day has no hashes, because an earlier release stored it, it was stored under `--reverts`, or its hashes were damaged or had to go for lack of room. The add asks if the row would replace a different one. Once rows have been dropped or unloaded, or a label outside the key erased, it asks for any new key of such a day.
- A date that is dropped already also holds for later drops. Once `--no-reverts` is remembered, any add that names a date keeps the stored rows of earlier days. Rows of a dataset without dates count as of 1970-01-01.
- An add asks for `--order` only while no add has said `--order`, and only if a new file and a stored one have different rows for a key. It comes if the stored file's name is in doubt: it was renamed so that it sorts the other way, it only repeats an earlier file, or it is gone from another folder. It also comes if an old name is used again, or if only a suffix decides, as between `a-corrected.csv` and `a.csv`. Answer with `--order added`, `--order name` or `--moved`.
- A dropped row still supersedes its key. So with `--order name`, a file that sorts before files with dropped rows must be added together with those, or with `--allow-overlap` if they correct none of its rows. Deleted files of another feed, as `rail/` is beside `bus/` and `rail-DATE.csv` beside `bus-DATE.csv`, hold up no add of a folder or a glob that covers both.
- After an erased rider was removed from an input file: with a key, the add that recognises it must also name the files that corrected it, if their rows were dropped or unloaded.

## What an add asks, in full

An add stops, and changes nothing, if it might undo a correction by accident. Its message names the file and the options that answer it, and the dataset remembers your answer. `--allow-overlap` instead lets the rows count in that one add.

| The add has | Answer |
|---|---|
| An old version of a row that was corrected since. The dataset knows these by salted hashes. | `--no-reverts` if such rows are stale copies and the corrections stay. `--reverts` if your feed does take corrections back, so that the last row always counts. |
| A row that may be such an old version, but the hashes are missing, as after an upgrade, a drop or an erasure | `--settled-before DATE` if the rows are new. Rows from that day on are then no longer checked for this, so give the first day that the feed may still correct, and no earlier one. If they are stale copies, add `--no-reverts`, and the stored rows before that day stay. |
| A row that conflicts with a stored file whose name is in doubt, as after a rename. This is asked only if no add has given `--order`. | `--order name`, `--order added` or `--moved` |

A correction still holds after its own day was dropped. So a late file may have to be added together with the files that corrected it, and the message says when. With `--order COLUMN`, a row does count if it first arrives after its correction was dropped.
