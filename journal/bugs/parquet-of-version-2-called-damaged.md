# DuckDB's Parquet of version 2 was called damaged

Status: fixed.

**Found by** a model that compared loaded cells with DuckDB's, on random tables from five writers. The first case is refused at `6a687fa` too, and the second by PyArrow itself.

**Text.** A column was read as codes if a piece's first row group had a small dictionary. Under `PARQUET_VERSION V2`, a later group with many distinct labels is `DELTA_LENGTH_BYTE_ARRAY`, which Arrow cannot read as codes. Now every group of the piece is looked at.

**Integers of 32 bits.** DuckDB takes their differences in 64 bits. So a `UINTEGER` or `INTEGER` column whose values span over 31 bits has deltas of 33, which Arrow refuses and Polars reads.
Such pages are exactly those of a 64-bit column with the same low bits. `parquet_deltas.py` gives Arrow a footer that calls the chunk so, for every 32-bit column of deltas that DuckDB wrote.
Letting our own decoder take 33 bits would have been one line, but it declines nulls, gzip, short row groups and object storage, and `verify` does not use it.

Arrow still cannot read its own column of a dictionary type that it was told to write with a `DELTA_` encoding.

**Test.** `test_duckdbs_second_version_is_read`, in `tests/tensor/test_parquet_pages.py`, with every codec, with nulls, and with a coded row group between two of deltas.
