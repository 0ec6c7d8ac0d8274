# Four misreadings of Parquet's footers and Arrow's errors

Status: fixed.

Found by independent testing (model-run). Test: `tests/tensor/test_parquet_marks.py`.

- **An Iceberg table whose metadata lies elsewhere** was fitted with its superseded files. Field ids alone cannot be the mark, since the export that our own message advises keeps them. A file is refused for field ids together with a UUID in its name, other than Spark's `part-`, or for `iceberg.schema` in a footer that Arrow did not write.
- **A time of day that is marked as UTC** was taken for local. Converting it needs its date, and a column of dates beside it may be local or UTC's. So it is refused until `--timezone UTC`. Arrow before version 22 set the mark on every time of day (apache/arrow, pull request 47316), so there it means nothing; fastparquet, which stores durations as times, is spared too.
- **An Int128 column** made Arrow refuse the whole file, which we called damaged. The footer is now read again without Arrow's stored schema, and only fitting that column is refused.
- **A lack of memory** was called damage, because Arrow's error for it is also one of its general errors, or only a text. `formats/damage.py` tells them apart for every format, and the command says `out of memory`.

The first two spare the jobs and results of earlier editions, so that those can still be verified, but not such a result's later input.
