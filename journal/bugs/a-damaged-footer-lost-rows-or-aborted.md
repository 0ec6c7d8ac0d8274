# A damaged Parquet footer lost rows, or aborted the process

Status: fixed.

**Found by** a model that had not written the readers, by flipping each of the 3,144 bits of a small file's footer. The earlier tests damaged only pages.

| The reader | At `6a687fa` | With [the native decoder](../fewer-passes-over-a-row.md) | Now |
|---|---|---|---|
| Gave fewer rows, in silence | 12 | 3 | 0 |
| Aborted the process | 11 | 47 | 0 |
| Failed without naming the file | 22 | 22 | 0 |

**Cause.** Arrow stops at a row group's count of rows, whatever its columns hold. And PyArrow lets C++ exceptions escape from `RowGroupMetaData.column`, and from a chunk's `compression` and `statistics`. The native decoder asks for those of every column.

**Fix.** A file is refused if its row groups' counts differ from its own, and its first column has more values than they. One of those alone is not enough, since some writers leave the file's count at 0.

Before a chunk's description is asked for, Arrow's reader opens that chunk, which makes the same checks and raises an error. It is given a file without pages, and a chunk costs about 30 µs. Reading one real row would do as well, but would decompress each chunk's dictionary and first page twice.

**Test.** `test_a_flipped_bit_in_the_footer_loses_no_rows_and_aborts_nothing`, in `tests/tensor/test_parquet_pages.py`.
