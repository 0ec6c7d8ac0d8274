# A dataset misread or refused files that were written otherwise than its first

Status: fixed.
Cases: model 40 in part

The last section lists the limits that stay.

**Found by** independent testing (model-run), before datasets were released. About 70 series of files were added one at a time, and each fit of the dataset was compared with the same fit of the files.

| Input | What happened | Fix |
|---|---|---|
| Parquet integers, then `001070` in CSV, with `--exact-labels` | Joined with 1070: 150 cards for 279 | Text in a stored column of integers must spell a plain integer |
| Numbered stations, then `2B` | Refused for ever | A short column becomes text. Its earlier lists are converted as they are read, so no file is rewritten. |
| int16, then larger ids in CSV | The export failed | The type is widened for files of any format |
| `True` in CSV, then Parquet booleans | Four labels for two. As a key, nothing was superseded. | Refused |
| Timestamps, then a file of dates alone | All its rows fell in hour 0 | Refused, unless the dataset was begun with `COLUMN:date` |
| `day,clock` added and `day+clock` asked, or the reverse | Answered by the stored reading, so rows had other dates | Refused, with the modes to type |
| `--time-format` and a bare `time` in `--modes` | Stored as labels, with no dates | A column of that format is a time. If it has only digits, the add asks for a part. |
| A later file that needs `--date-order`, `--timezone` or the like | The add asked for the option, and then refused it | An option that tells how files are written may begin with any add |
| Negative values | Refused for the Poisson loss, though an add has no loss | Each fit checks the values |
| An erased rider in a later file | The rows stayed out, but the id could be stored among the file's sample labels | Erased labels are taken from the sample. An erasure no longer discards the others, which had let a new spelling of every id pass. |
| One file of a first add has no readable times | The column was stored as labels | One file's times make it a column of times |
| `--allow-overlap`, in an add that also merges stored files | Refused, advising `--allow-overlap` | Equal rows are judged only where the add looks for them |
| An added file that is then gzipped, with no key and no dates | Taken for a new file | Refused, as among plain files |
| A failed add with uploads | The uploads stayed on two disks, with an erased rider in them, and the erasure was called complete | They are swept, and an ended change is not restarted |

**Tests.** `tests/cli/test_dataset_columns.py` and `test_dataset_tensors.py`.

**What held.** About a hundred random histories of adds, drops and erasures gave DuckDB's rows for each day, and its nonzeros and totals under random modes, filters, zones and service days.

## What remains

- The long column and the key's columns cannot go from integers to text, since their hashes place the rows. The add is refused. Mending that means shuffling every stored row again, which was not built. A first add may [say `--as-text card`](../declared-columns.md) instead.
  Storing such columns as text from the first add was built, and passes that test. Six adds of three million rows with the key `card,trip` then took 1.5 to 2.0 s each for 0.8 to 1.0 s, and 219 MB for 138 MB, in one run on three cores.
  It also refused every erase list of zero-padded numbers, took `0100` beside a stored 100 where a test demands a refusal, and could not help a stored dataset. So it was taken out.
- A dropped row's key goes with it. If a file that it would supersede is added only later, that file's row counts. Keeping the key would keep the rider's id after the drop.
- A first add of 3 cards at 4 stations made the station the long column. With a million cards the total was right, but a fit took 17 s for 1.5 s, on three busy cores.

A model that did not make the change read the new setup of `test_a_later_column_of_counts_is_not_passed_over`: it still reaches the check without the sample, and asserts the same.
