# Small Parquet pages took quadratic time

Status: fixed.
Cases: native-1

**Found by** a model-run test of 94699a4e.

**How it showed.** 12 million taps in one row group, with pages of 8 KB and one empty cell, had not loaded after 330 s.

**Cause.** Arrow looks 16 KB ahead for a page's header. With smaller pages its buffer never runs empty, so it is enlarged for each page, and the system's allocator copies it each time.

**Fix.** A second reader takes the columns with such pages without a buffer. The others keep theirs, and the two readers' batches are joined. The case is now fitted in 3 s, as with pages of 1 MB. Reading 70,000 pages of one row fell from 41 s to 0.14 s (one run each). Four million rows in usual pages took 17 ms for 16, and 33 ms both ways in small row groups (the best of five).

| How to tell such a column | |
|---|---|
| Read all columns without a buffer | Not built. A row group of large pages would be held whole. |
| By its first page | Built, and dropped on reading it again. A sorted column may begin with tiny pages of codes and go on with large ones of values. |
| **By the headers in 32 KB from the chunk's middle** | They are found by their first bytes. A wrong guess costs time or memory, and never changes a row. |

**Cost.** One more read of 32 KB for each long column of a piece that Arrow reads. A column of small pages is held whole as stored, as its buffer was in the end. That now holds for a look at the first rows too. Only a piece's largest row group is judged, and a chunk whose pages are small only away from its middle is still slow there.

**Test.** `tests/tensor/test_small_pages.py`, which counts allocations: 1,222 for 400 pages before, against 70 for large pages.
