# `--missing -1` did nothing to Parquet integers

Status: fixed.
Cases: restore-9

Found by independent testing of restores (model-run). A CSV dropped 1,857 rows, and the same table as Parquet none, so -1 was the busiest card.

**Cause.** Markers were compared only with text.

**Fix.** A marker that the user gives is cast to the column's type: integers, floats, decimals, dates and timestamps. In text, `-1` also stands for `-1.0`, which would else have become the label -1. The default markers still apply to text alone.

**Test.** `test_a_marker_of_missing_cells_applies_to_every_type` in `tests/tensor/test_one_id.py`.
