# A cell whose small counts added up to over 2³¹ failed its job

Status: fixed.

**Found by** a model's reading of every 32-bit counter on the path of a row, and then shown with 50,000 rows of the value 60,000 in one cell.

**How it showed.** The block's checksum failed, so sound input gave no result. Sums under 2³¹ or over 2³² were right.

**Cause.** The fast path for counts of up to 16 bits was taken if their sum fitted 32 bits, and it converted each cell's sum as a signed number for the totals by label.

**Fix.** It is taken only up to 31 bits.

## What else was read

| Counter | Outcome |
|---|---|
| A block's sums by day and label | They become floats from 2³² rows on. With that count forged, 211 tests of sums, margins and datasets passed. |
| Tables of counted cells, and the block made of them | Exact with forged counts past 2³². |
| A tile, a bucket that is opened whole, and a block's labels | They refuse with a message. |
| A dataset's file | Its sums and its list of cancelled rows have 32 bits, and nothing checked that. A file ends at a size, so only one card with 4 billion rows in a week could reach it. That is now refused. |

No run had that many real rows in one place.

**Tests.** `tests/tensor/test_billions.py`.
