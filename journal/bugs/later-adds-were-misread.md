# A dataset misread or refused files that were written otherwise than its first

Status: fixed, but for what the last section lists.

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

**Tests.** `tests/cli/test_dataset_columns.py`, and `test_no_stored_file_spells_out_an_erased_rider`.

## What remains

- The long column and the key's columns cannot go from integers to text, since their hashes place the rows. The add is refused.
- A dropped row's key goes with it. If a file that it would supersede is added only later, that file's row counts. Keeping the key would keep the rider's id after the drop.
