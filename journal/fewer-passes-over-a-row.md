# Fewer passes over a row

## The problem

At full size [the shuffle](raw-taps-on-one-machine.md) took 370 ns of a core for each raw row, where a third of the released time needs about 130. It was not known whether the disk was the limit.
It is not: `cat` read the same files at 3.5 GB/s, and the load took 0.9.

**The target is missed.** The shuffle takes 0.7 of its earlier time, and would have had to take 0.35.

## Method

`benchmarks/load_stages.py` runs one node's share of 3 billion rows in one thread, and prints the block's hash, which no change altered. The figures are CPU ns a row on a crowded Xeon with AVX-512, from single runs under `perf`.
Its speed varied by a third within the hour, so a change's gain is that of the functions which it touched. Tuning was on `generate --raw --weeks 8 --riders 700000`.

## Each change

| Change | Before | After |
|---|---|---|
| Our own decoder for plain, coded and delta pages of Parquet, in place of Arrow's and its copies | 35 | 12, and 4 more in Python |
| One look at a text column's bytes and one at its lengths, in place of NumPy's five | 7 | 3 |
| No labels of time in a load | 1.6 | 0 |
| Ids of one length are read without offsets, and words that stay zero are not written | 16 | 5.4, and a part of the loads below |
| Rows are packed straight into their segments, with codes translated on the way; strips without unknown labels are passed over | 15 | 5.7 |
| Segments are repacked straight into lanes | 10 | 5.7 |
| A bucket's ids are looked up without a branch, and only the misses are probed | 8.2 | 5.6 |
| The loads, stores and gathers of the three changes above and the next, by AVX-512 | within those | 9.6 |
| An opened row names its slice only among those written with it, and so fits one word | 10.3 | 6.7 |
| A bitonic network on 32 bits a key, in place of ranking each against all | 8.9 | 5.2 with AVX-512; with AVX2 about 7.5, scaled to the same speed |
| Counts are written in 32 bits, and a slice's margin is one sum (AVX2) | 11.5 | 7 |
| CSV: our own cutting of text without quotes | 210 and copies | 65 |
| CSV: stations are coded before they are checked, through a cache that takes no branch on a length | 73 in the table, 134 in NumPy | 51, 39, and 20 in a new loop |
| Ids of over 40 bytes are not made distinct where they hardly repeat. On an input with many repeats that sends 77 bytes for 53. | 405 to scatter, 135 in lanes | 187, 170 |
| The vocabulary is indexed once, which counts with DuckDB's short row groups | 59 to scatter | 48 |
| The last bundles shrink | 3.4 s on five cores | 3.1 s, within the noise |

The decoders only ever decline. At a null, a quote, a ragged line or any damage, Arrow reads those rows, and gives the answer or the error. `verify` has Arrow decode everything, and so checks them. At first it used them too.
In 16,800 damaged files they never gave other values than Arrow. At first they read 40 that Arrow refused, for fields that they did not need; they now decline those. That test also found [an older loss of rows](bugs/a-damaged-page-header-lost-its-rows.md).

## Together

All stages, from three alternating runs each. The first three inputs are of another generator, with PyArrow's default encodings and zstd.

| Input | Before | After |
|---|---|---|
| 50 million raw rows | 272, 273, 272 | 189, 213, 203 |
| 36 million with a key | 321, 336, 323 | 247, 267, 253 |
| 18 million with `time:date`, as a dataset's add reads them | 299, 280, 294 | 216, 208, 201 |
| Tidy integers | 86, 87, 87 | 70, 75, 75 |
| CSV | 776, 794, 758 | 425, 443, 421 |
| csv.gz, of which zlib takes about 390 | 1,125, 1,131, 1,060 | 777, 790, 786 |

Single runs on 25 million rows with Snappy:

| Input | Before | After |
|---|---|---|
| Integer ids | 175 | 125 |
| Ids of 36 bytes; of 64 hexadecimal digits; of 67 bytes | 661; 534; 916 | 400; 416; 585 |
| Written by DuckDB | 313 | 253 |
| A thousand files | 699 | 583 |
| One card with a million taps, and one station with a third | 315 | 239 |

On five nodes the last of these holds up no shuffle, but its equal rows have the files read again for repeats: 1.5 s beside the shuffle's 0.9. A thousand files take longer to list, 3.3 s, than to shuffle.

3 billion raw rows on 32 vCPUs of an EPYC without AVX-512, cold, by `spans.py --only-load`, in turn. `7a21acec` has the first nine changes, and nothing yet for AVX2.

| | Loading, s | Of which the shuffle | Opening |
|---|---|---|---|
| `3a817f84` | 51.5, 47.6, 48.1 | 40.0, 37.4, 37.7 | 5.1, 5.1, 5.0 |
| `7a21acec` | 36.0, 34.8, 35.3 | 26.6, 26.3, 26.8 | 5.3, 4.9, 4.7 |

The later changes have not been timed at that size, and neither has the peak of memory since the cycle below was ended. In one thread it is 1.27 GB, for 1.30 before all this and 1.76 with the cycle.

## What failed

- **A cycle of references** between a reader and its generator of pages kept each row group until the next collection. At full size the peak rose from 52 GB to 68. A test now counts Arrow's bytes with the collector off.
- **Tuning on the wrong processor.** The first full-size run was on an EPYC without AVX-512, where opening gained nothing. Vectors of 64 bytes in GCC's notation are also slow there. `-DMOST_VECTOR_BITS=256` now builds the AVX2 code alone.
- `-funroll-loops`: 227 against 220.
- One reading thread a node in place of two: 3.0 to 3.1 s either way, in 0.3 GB less. Two hide the waits for object storage, so they stay.

## What is left

[A later entry](one-record-a-row.md) goes on from here.

| Stage | Now | Limit, estimated | What stands between |
|---|---|---|---|
| zstd | 40 | 40 | Cards are 20 bytes a row that hardly compress. With Snappy it is about 30. |
| Decoding and checks | 35 | 12 | A batch is 36 bytes a row in main memory, and is read about three times. Batches that fit the cache would need the checks in C, since Python takes about a millisecond for each. |
| Scatter | 30 | 12 | Ranges and counts must be known before packing, which takes a second pass |
| Lanes and tiles | 37 | 20 | A record is repacked three times, to a narrower or a common range |
| Open | 33 | 20 | A gather for each mode, an increment for each margin, and each tile's cards hashed again |
| Sockets, page cache and fresh pages | 35 | 20 | A chunk is copied five times on its way |

No single loop is now over 3% of the whole, but zstd. Those limits add up to about 125, so the target needs all of them at once.

**Keys.** A keyed row waits in 13 bytes, against 7, which is most of the 76 GB against 51. Its row number is 2.5 of them, and could go if chunks kept their order all the way. Rows that are left out travel apart and break that order, so it was not tried.
