# A stretch of zero bytes deep in a text file hid the rows that it had replaced

Status: fixed.
Cases: input-12

Found by independent testing of the readers (model-run). 64 KiB of zeros, as a crash leaves them, joined two half rows. At 2 of 16 places the result had the right number of fields, and 1,265 rows were missing.

**Cause.** Zero bytes were looked for in the first 256 KiB only, as a sign of UTF-16.

**Fix.** Every block of delimited text and of coordinates is searched, and the line is named. A stretch too long for a row used to be called an unclosed quote, and now gets its own cause.
One zero byte is refused too, as it always was near the start.

**Test.** `test_zero_bytes_deep_in_text_are_refused` in `tests/tensor/test_lost_rows.py`. **Cost.** One `memchr` a block.
