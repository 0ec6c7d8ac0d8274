# Six more holes in the fixes of adds

**Found** by a model-run tester of `384058af`. None needs a fault. Fixes of this round caused the first three: `94699a4e` is right there.
The rules on [copies](../telling-a-copy-without-ids.md) and on [sizes](sizes-decided-whether-a-file-was-edited.md) have since been replaced, which mended most of what stays below.

| How it showed | Cause | Fix |
|---|---|---|
| A file with a [hidden name](hidden-names-and-edited-files.md) was gone. One late file repeated its rows, and a second then undid 50 corrections. | Only a file that changed rows was asked about. One that repeated them took them over, by a place that was a guess. | The add asks about any row that would be replaced. The answer makes that file a follower, so later names are not asked about. |
| With `--order added`, a Parquet file from which a rider was edited out had grown, since its writer compressed less. After a drop no answer let the add pass. | A corrected file that had not shrunk was taken for a new one. So was one that was saved again with all its rows. | That path is gone. The file is read again, and its hashes tell whether it has news. The size only counts where there are no hashes, and not for `.parquet`. |
| With `--equal-rows-are-usual`, sorted rows that were dealt in turns to two files were refused as copies. | Dealt files agree in half of their rows only on average. With 18 distinct rows a day, one of 56 days passed 80%. | Their other counts differ by one. A distinct row that agrees now gives a point, one that differs by one takes four, and a copy needs 15. By calculation two dealt files reach that on at most one day in 32,768. A copy of stored rows that is exact needs no points. |
| With that option, an export ended at 18:00 and the next began at that day's midnight: 11,049 rows for 9,000. | The 80% were of the new file's day alone. | They are of the smaller side: the other file of the add, or the dataset's rows of that day. |
| A keyed dataset of `94699a4e` lost its rows without a time in a second refill: 5,530 for 5,600. | That release noted no day for them. The first refill noted its own last day, though the stored rows kept theirs. | With a key the day stays unknown, so every refill reads those rows. |
| Such a dataset without a key lost them if it was refilled in parts: 830 rows for 840. | A tile knows only its first and last file. Once two files were back, it seemed to have those between. | Which files lack those rows is noted when the drop is taken back. They get the last dropped day. |

**Rejected.**
- Letting a file that repeats a hidden one inherit the doubt would spare overlapping exports the question. But if the hidden file came back, its name would end the doubt, while the late file still held its rows.
- Letting fewer rows beat the size mends only Parquet, and not a file that a script has saved again unchanged.
- Asking only for many distinct rows that agree would pass every copy in a feed with dates and a few stations.
- The stored rows that a range has read cannot give the stored side's total. It reads only the labels that the new rows have, so the commuters of a morning and an evening would look like a copy.

**Cost.** After an erasure, a second correction under a stored name is now always refused, with the advice to use another name. Before, it counted if the file had not shrunk, and `94699a4e` skipped it. An export that overlaps a hidden file which is gone is asked about once. Stored counts are matched three times where equal rows are usual, which was not timed. No stored format changes.

**What stays,** by the code.
- An edited file's news are passed over if they are only rows that are dropped, incomplete or filtered out, now whatever its size. Without hashes, as with `--reverts`, a corrected text file that has grown is refused, and so is a file that has kept its number of rows.
- Two files of one add can double a day with under 15 distinct rows. A part of a stored day can come again unasked if the dataset has other feeds' rows of it too, or if the rows have dates and no times.
- Rows that were dealt to five or more files can be refused if those come in separate adds. `--allow-overlap` passes them.

**Tests.** In `tests/cli/test_known_files.py`, those with `take_over`, `made_it_larger`, `two_dealt` and `begin_before` in their names; and those with `without_a_time` in `tests/upgrade/test_mistyped_drop.py`. Each failed before its fix.
The test of a second correction under a fixed name now expects the refusal, and then the same counts under a new name.
Afterwards 40 of the testers' random stories across an upgrade had no wrong total. Two ended early, since `unload` refused a week whose file had been edited and not yet added again.

## Two of these fixes reopened silent errors

**Found** by a model-run tester of `fd0a45b5`. Both were refused before `83b8c58c`, and wrong at `94699a4e`.

| How it showed | Cause | Fix |
|---|---|---|
| With `--order added --reverts`, after an erasure, a Parquet file with 50 further corrections was skipped as known. | Its size no longer counted, and its rows were only tested for equality. | A Parquet file with more rows has grown, and is refused. |
| With `--equal-rows-are-usual` and 18 distinct rows a day, an export repeated a stored day with one late tap: 6,001 rows for 3,001. | That one near miss took four of 17 points, and the copy was no longer exact. | Near misses count only if they go both ways, as those of dealt files do. Late taps go one way. A copy of stored rows then needs no points. |

**Cost.** Two dealt files are refused more often, since a refusal that names `--allow-overlap` is better than a wrong total. These are the refused days of a million, from a numerical model of the rule with about 110 taps for each distinct row, and not from real adds:

| Distinct rows a day | In one add: before | now | In two adds: before | now |
|---|---|---|---|---|
| 6 | 0 | 0 | 15,653 | 108,798 |
| 12 | 0 | 0 | 261 | 3,145 |
| 18 | 2 | 65 | 2 | 65 |
| 30 | 2 | 2 | 2 | 2 |

**What stays.**
- By the code, a copied day with few distinct rows still passes if it has both gained and lost taps. With one of each, that is under 25 distinct rows.
- Without hashes, a text file over 256 kB that has lost one short line can be refused, since its estimate of rows has not changed (2 of the tester's 30 files). Leaving it out lets the add pass. Judging text by its size alone was rejected: a second correction to shorter labels would be skipped in silence.

**Tests.** In `tests/cli/test_known_files.py`, those with `one_late_tap` and `with_more_rows` failed before the fixes. The one with `one_short_line` is an expected failure.
