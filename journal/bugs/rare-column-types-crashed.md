# Rare Parquet column types ended a job with an internal error

Status: fixed.
Cases: input-14

Found by independent testing of the readers (model-run). A decimal64, a value of bytes, or a struct in `date+clock` gave status 1, and `inspect` a traceback.

**Cause.** Arrow has no kernels for them, and only our own `BadCell` was turned into bad input.

**Fix.** Short decimals are widened as they are read. Whatever else Arrow cannot convert in a column is bad input, with the file, the column and its type.

**What failed.** I first refused every timestamp column with an unknown zone. A part of a time needs only its ticks, and read right before, so only a raw label is refused.

**Test.** `tests/tensor/test_odd_columns.py`.
