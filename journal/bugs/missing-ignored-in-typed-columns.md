# `--missing -1` did nothing to Parquet integers

Status: fixed.
Cases: restore-9

Found by independent testing of restores (model-run). A CSV dropped 1,857 rows, and the same table as Parquet none, so -1 was the busiest card.

**Cause.** Markers were compared only with text.

**Fix.** A marker that the user gives is cast to the column's type: integers, floats, decimals, dates and timestamps. In text, `-1` also stands for `-1.0`, which would else have become the label -1. The default markers still apply to text alone.

**Test.** `test_a_marker_of_missing_cells_applies_to_every_type` in `tests/tensor/test_one_id.py`.

**The fix broke other columns.** A second independent test (model-run) gave `--missing 00000000` for a placeholder card. Arrow's cast made 0 of it, so every row whose integer `direction` was 0 went too: 10,019 rows for 47,
in Parquet only. `--missing 0` did the same to every `false`. Now a marker applies to numbers only if it is a number's plain spelling, and to booleans only if it is `true` or `false`.
Casting back and comparing would have lost `-99.90` and `1e20`, which Arrow writes otherwise. Tests: the first two of `tests/tensor/test_ordinary_tables.py`.

**That rule missed `1e9`.** A third independent test (model-run) got a total of 2e11 for 19,800 from Parquet floats: a plain spelling needed two digits of exponent. One is now enough, except in `1E0`.
The test showed that integers and text missed it too, so such a marker now also stands for its number in full. Test: `tests/tensor/test_near_misses.py`.
