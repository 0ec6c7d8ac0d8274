# An empty cell is stored, not estimated

## The problem

An add with `--drop-incomplete` dropped every row that lacked a stored column. With a fifth of the fares empty, a fit that ignored fares had 4,824 taps from the dataset and 6,031 from its file, against promise D3.

The dropped rows were kept as two counts a day, and spread over filters and days by ratios. A fit of one station reported 8 incomplete rows for 300, and rows that were sent again whole still counted, 9,101 for 0. Rows that lacked only a filter's cell were not counted, so a report listed their loss as a fall of 20%.

## The design

An incomplete row is stored, and is dropped when a tensor is opened: after keys and filters, and only for the columns that the fit uses. The same step counts it by day.

| How the cell is marked | Verdict |
|---|---|
| A reserved label alone | Values have no dictionary. No 64-bit integer is free, since ids may be hashes, and a stored −2^63 would have vanished. |
| A bit alone, with any label in the cell | That label would be erased, matched and spelled as if a row had it. |
| **A reserved label, and a bit in the column `void`** | Chosen. The column existed, and takes no byte in a tile of complete rows. Earlier files open unchanged. In a layout that numbers cells from dictionaries, the label is one more number. |

A fit of files needs no stored cells. With a key, its incomplete rows already travelled as void rows. Their day now travels in that field, and a block counts those that nothing supersedes.

A row without its key cannot be stored, because it would supersede its like. It is counted at the add, by day. A fit of files counts it before the filters too, so that both agree. The same holds for a row that lacks the cell of an add's own filter.

A row that lacks only a filter's cell is counted apart from `incomplete_rows`. Such a column is often empty by design, so only a rise of that count may excuse a fall.

### Rows without a date

A fit that uses no time needs them, and every period must count them. They lie in files of their own, which every fit reads.

| For which periods they count | Result |
|---|---|
| All | Tried first. Three weekly adds each reported 11,639 rows, where the first had lost 1,804 and the third 8,928. |
| Those that their batch reaches | Not built. A file that is sorted by time has them all in one batch. |
| **Those that their add reaches** | Each week reports its own number. A fit of files still counts all of its input's, so they are [reported apart from the period's rows](bugs/a-dataset-and-its-files-answered-differently.md). |

## What failed

- The empty text has the hash of the integer 0. So `--where fare!=0` dropped every row without a fare, in 8 of 24 seeded feeds. Lists are no longer asked about that label.
- A footer such as `Total,,,many` was dropped before it was parsed, and storing it would have refused the file. A flawed cell of an incomplete row therefore counts as empty.
- A row group of other days was skipped by its statistics, with its rows without a date. It is now read if it has nulls and the option is given.
- Rows without a card are often equal by chance. They, and rows without a date, take no part in the guard against overlapping exports, as before.

## Cost

Reading and splitting 6.8 million generated taps without empty cells, in ns of one core a row. Each figure is the best of three passes, and the versions ran alternately on a busy machine.

| Options | Before | After |
|---|---|---|
| None | 114, 115, 99 | 119, 91, 100 |
| A key, a period and `--drop-incomplete` | 178, 169, 162 | 158, 137, 129 |
| A filter and a period | 164, 153, 148 | 152, 150, 140 |

The second gains because the complete rows are no longer counted by day for the ratios.

## Earlier datasets

Their dropped rows stay lost, and `uncounted_days` names the days. `fe49e0b7` noted which days had such rows. For `e85b66e`, every day of a dataset with the option is named.

**Tests.** `tests/tensor/test_empty_cells.py` holds files and datasets against a plain list of the rows. `test_incomplete_rows.py` in `tests/cli` and `tests/upgrade` go through clusters.

## Cases that the manual leaves out

- A row without its key is only counted. A row without a date is not in `rows` or `rows_by_day`, and is dropped with the last day of its add. Such rows are filed under the week of 1969-12-29.
