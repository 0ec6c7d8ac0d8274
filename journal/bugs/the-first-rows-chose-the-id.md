# A file's first rows decided which column was its id

Status: fixed.
Cases: loader-11, loader-13, loader-21

Found by independent testing of the loader (model-run). Transactions that began at 1 in each file were dropped as row numbers, so 160,000 taps were fitted for 150,000. A card that tapped once each morning was taken for an id, and companions were refused. A refusal advised the row number as `--key`, which kept every repeat.

**Fix.** A column numbers the rows only if it does so through the whole file, across its pieces. One that only begins so, or counts from another number, is a counter, and the rows are judged with it and without. An id is unique in 95% of all rows, by a sample of hashes. A row number is never an id, and the advice prefers a column that is no counter.

**Not taken.** Simply keeping the column would have hidden overlapping exports whose stored index has gaps after its first rows.

**What changed for the worse.** One file with row numbers, no id, and equal rows was refused before. It is now read, as it is without the numbers: it cannot be told from companions with transaction numbers.

**Tests.** The first two of `tests/tensor/test_any_arrangement.py`, and `test_transactions_that_begin_at_1_in_each_file_are_ids`.

[Repeats in any arrangement](../repeats-in-any-arrangement.md) has the options and the cost.
