# Loading through tiles

## The problem

The earlier loader numbered every card in one table for the whole block, as it arrived, and folded the time in the reader. With 1.25 million text cards a block that table is far larger than the
cache, and a chunk listed its cards again with every 60,000 rows. Worse, equal rows never met with their times, so neither a key nor a repeat could be judged. [counting-once](counting-once.md) has that half.

## The path of a row

| Stage | Folder of `tensor/` | What happens |
|---|---|---|
| Scatter | `scatter/` | A batch becomes one segment for each block. The card travels in its row as numbers, with its bucket. |
| Lanes | `tiles/` | Other labels get the block's codes, and groups are put in the order of their buckets. |
| Tile | `tiles/` | At 128 MB of lanes, each bucket's cards are numbered in a small table, and the rows of each card put together. |
| Open | `blocks/` | A bucket's tiles are merged. Each slice is settled, folded, sorted and summed. |

## Choices

**Records of fixed stride, with the id as fields.** The study had records of variable length, with the id's bytes inline. Here an id is a form and up to five words, and hexadecimal digits are packed two to a
byte, so 16 of them are one word. Fields take only the bits that their range needs, so unused words cost nothing. That kept three things which tidy input depends on: groups of rows under one head, whole strips
decoded by vector instructions, and the squeezing between machines. An id of over 40 bytes, or 80 hexadecimal digits, falls back to a coded label, at the old loader's cost. The variable form was not built.

**A tile is not settled or sorted.** The design sorts and settles when a tile is made. But a correction may lie in another tile, so opening has to settle anyway, and it has to sort again after folding the time.
Making a tile therefore only numbers the cards and moves bodies that it does not look into. A stored tile will want a settled, sorted and squeezed form, which is one more use of the opening's gather.

**The time is a coded quarter of an hour, and a second.** Every mode, and later every filter, is then a table from a column's code to a row, built by the readers' own `time_labels` on a few thousand distinct
quarters. The native code knows nothing of calendars. A dense table from the first quarter on was the alternative, but one stray year 9998 would make it 280 million long.

**Buckets by rows, not by cards.** The number of cards is only a guess from the survey, and a load that goes on after a failure has no survey. The number of rows is known in every epoch.

**A vocabulary from the survey.** A segment lists the texts that it uses. For 12,000 stations that is, by calculation, 4 bytes a row among 32 blocks, 7 among 128 and 11 among 512. The survey has seen nearly all stations,
so the plan tells them to every node, and only the others are listed. Sending each label once for each pair of nodes was rejected by calculation: among 512 a pair exchanges only 20,000 rows. An epoch that takes over blocks uses no vocabulary.

**One hop** where a pair of nodes has 2,000 rows or more, up to 256 nodes. Beyond that the mesh stays: by calculation 511 handshakes cost about what the second hop does. That limit has not been measured.

**Labels that end without a row are dropped afterwards.** A station may occur only in superseded rows. Opening works with all the labels that came, and renumbers if some were unused.

Blocks come out byte for byte as before, so a stored job's hashes of its blocks still hold.

## What went wrong

- The drafts of keys and of rows were first told apart by their grids. The simulator showed at once that a load which goes on after a failure then took the keys' grid for the tensor's.
- A segment's header with 16 bytes for each range broke the limit of 8.01 bytes a row in `test_blocks.py`. The ends now take the bytes that they need.

## First tuning

100 million raw rows with 1.4 million cards, in Parquet with zstd, loaded by four nodes on four vCPUs of a crowded Xeon. CPU ns a row from `perf`, one run each; runs differ by about 10%.
Loading took 13.7 s at 6a687fa, 10.4 s as first written, and 7.3 to 8.2 s after these changes. Tidy integers took 3.6 and then 3.1 to 3.4 s.

| Change | Before | After |
|---|---|---|
| Codes in use, numerals, hours and quarters by one native loop each, in place of NumPy's several passes | 84 in NumPy | 35, and 11 in those loops |
| No search for groups where a batch's first ids all differ | 10 | 0 |
| Ids encoded and hashed a strip at a time | 23 | 24 |
| The same with plain loads in place of gathers, and masks from a table, since GCC 12 did not vectorise the shift that made them | 24 | 17 |
| Counts summed without a branch for each row | 11 | 4 |
| Equals sought only among rows that share a cell, and ones tallied apart | 25 | 18 |
| Integers near the first, such as quarters, coded without hashing | 5 | under 2 |

Wrong guesses:

- That batches of a million rows were the trouble, since each pass goes to main memory. With 65,000, 131,000 and 262,000 rows the whole load took 419, 381 and 365, against 347: the interpreter and the stations' dictionary cost more than the cache gives.
- That fusing a field's reading and writing, and a loop without calls for groups of one, would matter: 32 became 28, which is within the noise.

| What is left | ns | Limit, estimated, and the way to it |
|---|---|---|
| Arrow: zstd, decoding, and its copies | 95 | 45, the decompression alone. It needs a reader of our own for plain text pages. |
| NumPy, the readers' checks and the interpreter | 70 | 15. The cards' bytes are scanned four times for their least. |
| Scatter | 45 | 15, if ranges, packing and routing share one pass |
| Lanes and tiles | 40 | 20, if a segment that already has the run's packing is not packed again |
| Open | 40 | 25 |
| Sockets and pages | 40 | 15 |

[Stored tiles](stored-tiles.md) build on this.

## Checked from outside

An outside check of the promises ran five machines with etcd at `851b440`, and judged only what clients saw. Its inputs have no key. It was changed only to allow `disk.json` in a data directory.

| Faults | Hit running jobs | Jobs | Exports recomputed | Rules broken |
|---|---|---|---|---|
| Of every kind, for 480 s | 25 of 27 | 119 | 286 | None |
| Aimed at loading, for 360 s | 70 of 71 | 88 | 214 | None |
