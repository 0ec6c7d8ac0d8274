# A dataset and its files took different questions, or described one tensor differently

Status: fixed.
Cases: K16, and leads without a script

**Found by** two model-run tests of 94699a4e, which held random questions of a dataset against its files.

| How it showed | Cause | Fix |
|---|---|---|
| A dataset's result had no `dates` if its mode of time was not from the column of `--dated-by`, such as the taps' exits. | On the way to a shuffle, the window threw its hours away, since one of its callers counted them again. | The window hands each batch its own counts, and that second count is gone. Its other running counts were reset in three ways, and now in one. |
| `--where` on a pair was refused for a dataset. | A window chose rows only by the lists of single columns. | It makes each tile's pairs as a mode does, and asks the files' filter about them. A pair with the riders' column stays refused, since no erasure would find a rider in it. |
| `--since` without a mode of time was refused for files. | The refusal came before the column of dates was looked for. | The file's only column of dates serves. With several, the message asks for `--dated-by`. |
| `incomplete_rows` differed (K16). | Files counted their rows without a date in every period, and a dataset in those that their add reaches. | With a period, `incomplete_rows` has only rows that are known to be of it. |

**What is left of K16.** `incomplete.undated` is a bound on what a period may have lost, and a dataset knows a closer one than files do. Counting all of a dataset's rows without a date [was tried](../empty-cells.md), and made each week report the losses of all. Going by each row's file would need that file's first and last date, which neither a reader of one piece nor a writer of one range has.

**Tests.** `tests/cli/test_dataset_or_files.py` fits twelve seeded questions both ways, through all three loaders. Also `tests/tensor/test_dataset_paths.py`, `test_a_period_needs_no_mode_of_time_but_one_column_of_dates` in `tests/tensor/test_filters.py`, and `test_a_periods_incomplete_rows_do_not_depend_on_how_the_files_were_added` in `tests/cli/test_incomplete_rows.py`. Four older assertions on `incomplete_rows` now name the dated and the undated rows apart.
