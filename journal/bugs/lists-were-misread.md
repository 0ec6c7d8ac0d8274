# Lists of outages and labels were misread

Status: fixed.
Cases: loader-6

**Found by** independent testing of the loader and of the clients (model-run).

| What showed | Cause | Fix |
|---|---|---|
| 15,419 of 20,000 cards were read from a list of one column | Only the file's head was read | All of it is |
| `N/A` as the station darkened every station | It counted as an empty cell | It is refused in a mode's column. R writes `NA` for an empty cell, so the bytes cannot tell. |
| So did stations in an unnamed index | The column was dropped unseen | It is refused, unless it numbers the rows or another column is a mode |
| A new list's `03.11.2025` was not read by the recorded `--date-order` | The list was read before the result's options were merged | It is read by a result's or a dataset's spellings |
| In a list of dicts, every time took the first row's type | `pa.table` was called past the guard for tables | It takes the tables' way, and zoned and local times are parsed apart |
| UUIDs, bytes and large integers were refused as labels, and `where=` refused a `time` | A bare cast; each of a time's spellings had to occur | They are spelled as in the input; any spelling will do |
| `--key a --key b` lost `a`, and a second `--unknown` the first | The last value wins | An option that takes a list is refused if it is given twice with different values. Others keep the convention, which scripts use to override. |
| `erase` found nobody in a list with bars between its columns | The bar was not known as a delimiter there | A first line with one is refused |

**Tests.** `tests/tensor/test_listed_labels.py`, and the last two of `tests/cli/test_dataset_options.py`, written after the fixes.

**Cost.** A list that wrote `NA` for all stations must leave the cell empty. A first label with a bar needs quotes.
