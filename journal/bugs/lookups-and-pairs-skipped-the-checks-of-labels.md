# Lookups and pairs skipped what plain columns get

**Found** by model-run tests of 94699a4e: cases public-1, public-2, public-15, native-2 and native-3, and a find without a script.

| How it showed | Cause |
|---|---|
| A pair with a boolean was `1 → true` from files and `1 → 1` from their dataset. Lookups by booleans or bytes were refused. | Three spellings: Python's `str` for tables, Arrow's cast for files, and the stored integers for datasets |
| `007` and `7` in two weeks' files made two pairs. | The guard on two spellings saw only the joined label, which is no number. |
| A table with the header `OBJECTID,station,district` was joined by `OBJECTID`. | The first column was taken, and its name dropped. |
| Under `--strip-zeros` the first of the rows `006` and `6` won. Under `--exact-labels`, `14.0` beside `14` was refused. | The client spelled the table by default options and looked for double rows. The nodes then spelled it again by the fit's. |
| `NULL` and `1.23E+09` became districts of a dataset. | Only files passed a looked-up column through a mode's checks. |

**The fix.** `derived.spelled` is the one spelling, from the column's description, for files, datasets, results and tables. A table is kept as it is written. `derived._table` reads it by the fit's rules where it is used: it spells both sides, refuses double rows, and checks what the table gives. The key is the column that has the lookup's name, or else the first. A pair reports the signs of each half, and is searched as a key of two columns is.

**Choices.**
- A cell such as `NULL` now gives nothing, as an empty one does, so only a station with rows is refused for it. Files used to drop such rows under `--missing NULL --drop-incomplete`, which a dataset cannot do.
- A table's quoted line breaks are always read. Passing on the fit's `--multiline` would not have served `changes`, which lacks that option.
- The search among pairs finds one pair in two spellings. Two spellings that never share a partner split no pair, and pass.

**Tests.** `tests/cli/test_derived_spellings.py`
