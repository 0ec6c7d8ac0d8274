# Rows that lack a filter's own column are not counted as incomplete

Status: fixed.
Cases: none

**Found by** independent testing of figures and adds (model-run).

**How it shows.** Two weeks are fitted without a mode `fare`, with `--where fare=student --drop-incomplete`, and 20% of the second lacks `fare`. `incomplete_rows` is 0, and the report says "4,581 fewer taps (-20%)". With `station` emptied, or through a dataset, the periods count as read differently.

**Cause.** The reader filters before it drops. An empty cell has none of a filter's labels, so its row counts as filtered out.

**Fixed** where the column is also a mode or the value, since the fit would drop those rows without the filter too. They count as often as the rows pass that have a cell there and pass the other filters. So a mode that is empty by design now makes a filter's fall look like another reading, as it does in a dataset.

**Tried, and undone,** for a column that only the filter reads, as in the case above. That counted 4,413 rows, and the false fall was gone. But such a column is often empty by design. With `fare` empty for 80% of the taps, `--where fare=student` counted 18,185 incomplete rows beside about 4,500 fitted ones. A true fall of 40% then made the weeks read differently, so it was not listed. A row whose fare was lost has the same bytes as one without a concession.

**Fixed** for that column too, by [counting such rows exactly](../empty-cells.md) and by day, apart from the dropped ones. Only their rise can excuse a fall.

**Tests.** `test_rows_that_lack_the_filters_own_column_are_incomplete` in `tests/cli/test_like_periods.py`, and the test after it.
