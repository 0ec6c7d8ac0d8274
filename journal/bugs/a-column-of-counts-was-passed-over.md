# With `--modes`, a column of counts was passed over

Status: fixed, as far as a table shows it.

Found by independent testing (model-run): a table of date, hour, station and ridership was fitted as ones, with status 0. The question about counts was asked only of columns that had become modes by default.

**Options.** Asking about every unfitted column of numbers needs no judgment, but nearly every raw feed has one, so ordinary commands would need a new word. Asking by name alone misses `Einsteiger` and `pax`.

**Fix.** `columns/counts.py` asks by name, and about numbers under any name where the table is grouped. The fitted columns, and then the others, are added until they tell all rows apart; a column that adds nothing, such as a station's zone, is skipped, or it would hide that chance should have repeated rows.
Numbers that are left over are asked about, unless they number the rows or describe one label. In a sparse table chance repeats nothing either, so there a column that is mostly 1, then 2, then 3 is asked about. It only ever asks, and the answer is recorded.

**What failed.** Looking for a grouping in every file raised the description of a file of raw taps from 89 to 134 ms. A fitted column of exact times shows single events, so only names count there: 90 ms.

**Test.** `tests/tensor/test_counts.py`, in both directions.

**Independent testing** (model-run) put 13 kinds of unfitted numbers beside 300 and 20,000 single events. Only `passenger_count` was asked about, and, in 300 rows without times, a column that was mostly 1.
`TapCount` and `numTaps` were passed over in a sparse table, so names are now cut at their capitals.

## Small and sparse tables

The rule of mostly ones missed `anzahl` in 30 rows, and counts of hundreds in a sparse table. There `card,stop,hour,anzahl` and `card,stop,hour,fare` differ only in a name, and a list of names for counts fails toward a wrong fit.
So the list is turned round, as [for private labels](../private-until-named.md): any whole numbers that are left over are asked about, unless they are named like a label or a price. The rule of ones is deleted.

- **Its price** is one question for a label under another name, such as `tag` for the day. One test had that, and now has `fare`.
- **Not taken:** believing a column with zeros in a sparse table. Boardings by trip and stop are just that.
- **The limit.** Exact times, or rows that repeat, show single events, and then only a name such as `boardings` is asked about. Asking about every number there would stop nearly every raw feed. Nor is a column asked about that is named as an id or a time.

**Second reading,** by a model that did not write the change. `fare` for `tag` in the test of odd columns weakens nothing, since those columns are still looked at. Of ten kinds of ordinary table at four sizes, two were asked about a flag, a weekday or Unix time, whose names are now known. Taxi trips are asked about `passenger_count`, which may well be meant.
