# DuckDB's Parquet of version 2 was called damaged

Status: fixed for text. Open for `UINTEGER`.

**Found by** a model that compared loaded cells with DuckDB's, on random tables from five writers. The first case is refused at `6a687fa` too, and the second by PyArrow itself.

**Text.** A column was read as codes if a piece's first row group had a small dictionary. Under `PARQUET_VERSION V2`, a later group with many distinct labels is `DELTA_LENGTH_BYTE_ARRAY`, which Arrow cannot read as codes. Now every group of the piece is looked at.

**Open.** Arrow cannot read the deltas that DuckDB 2.0 writes under that option for a `UINTEGER` column whose values span all 32 bits, although DuckDB and Polars can. The file is refused as damaged. Cast the column to `BIGINT`, or leave the option out.
Nor can Arrow read its own column of a dictionary type that it was told to write with a `DELTA_` encoding.

**Test.** `test_duckdbs_second_version_is_read`, in `tests/tensor/test_parquet_pages.py`, with an expected failure for `UINTEGER`.
