# A table beside its converted copy counted twice

Status: fixed.
Cases: loader-7

Found by independent testing of the loader (model-run). An unfitted time of day, a month-first timestamp or a 12-digit float hashed differently in CSV and in Parquet: 10,000 taps for 5,000. The project's records had two more: a copy whose running number starts at 5,000, and one whose ids lost digits.

**Cause.** `repeats/cells.py` had its own rule for equal cells, and chose it by a batch's first cell.

**Fix.** Each cell is judged by itself, and text by `forms.loosest`. Times follow the job's zone, format and order. If dates show no order and a copy might, the rows are sampled again month first. Markers such as `NULL` are empty cells. A column of long numbers that are rounded in only some files is left out of one more sample.

**What failed.** The test with `%d%b%Y:%H:%M:%S` found 2% of the rows shared: the seconds after the third colon were also taken for a fraction. A given format now says where its fraction is. Hashing day and month in sorted order was rejected, since it makes a copy of a timetable's 3 April and 4 March.

**Tests.** The last three of `tests/tensor/test_any_arrangement.py`.

**Within the manual's bound,** as before: repeats under 0.1% of a file, and repeats without an id that those within the files explain. Rows without an id that repeat within a file are the same bytes as companions.
