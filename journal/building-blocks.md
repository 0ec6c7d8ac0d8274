# Building blocks from rows

Measured on a 32 vCPU AMD EPYC (Zen 4) virtual machine, shared with other work (load 12 to 37). Times are one
thread's CPU time, and repeats of one command differed by up to 40%, so only runs made side by side are compared.

## The problem

The weekly tensor on one machine is 32 blocks of 94 million rows in 64 GB. A finished block takes 7 bytes a row,
so 21 GB in all, and the factors need room too. That leaves about 15 bytes a row for building, and the aim for the
time was 60 ns a row. Rows arrive in any order, with labels instead of indices, and with repeats.

## Options

| Option | CPU ns a row | Peak bytes a row | Command |
|---|---|---|---|
| NumPy: `unique`, one packed key, `argsort` (24M rows, no split) | 1,109 | 98 | `experiments/numpy_blocks.py 24e6` |
| Native, 2 buckets: the sort runs in main memory | 103 (sort 57) | 16.1 | `BUCKET_BITS = 1` in builder.h and builder.py |
| Native, 1,024 buckets (chosen) | 81 (sort 33) | 9.3 | `benchmarks/blocks.py --rows 94e6` |

The chosen builder turns labels into codes on arrival, and stores every 131,072 rows as a run of narrow records,
ordered by the top bits of the slice label's hash. Each bucket is later gathered from all runs and radix-sorted within
the cache. The runs' pages go back to the system while the block's are filled, so the two never exist whole together.

## One order for everything

A label's part of the grid comes from a second, salted hash, but its shard is a range of its first hash. So a layer is
in hash order however it is sharded, and the labels that a block saw are in the same order as the final layer's.
Three things follow:

- A row's bucket is known on arrival, before there is any sharding or dictionary.
- Margins need repeats summed, and so a sort, before the dictionaries exist. That one sort is also the final one.
  `finish` only renumbers, in an order-keeping way, and does nothing if the block saw the whole layer.
- The block does not depend on the order of arrival. Floats are sorted by value within a cell before they are summed.

The salt differs by mode. Without it, a diagonal tensor would fill only the diagonal of a square grid.

## Where it stands

`python benchmarks/blocks.py` with these options; split + add + offers, and the rest is at most 6 ns.

| Options | CPU ns a row | Peak bytes a row | Sent bytes a row |
|---|---|---|---|
| `--rows 94e6 --together 10` (as in files by day) | 12 + 21 + 35 = 67 | 9.4 | 9.0 |
| `--rows 94e6` (random order) | 15 + 33 + 33 = 81 | 9.3 | 9.0 |
| `--rows 6e6 --blocks 512` | 21 + 50 + 36 = 108 | 15.3 | 9.0 |
| `--rows 30e6 --floats` | 20 + 59 + 59 = 138 | 18.5 | 15.0 |
| `--rows 12e6 --blocks 8 --labels text --repeats` | 138 + 61 + 26 = 225 | 17.6 | 24.0 |
| `--rows 100e6 --blocks 1 --labels dictionary --repeats` | 64 + 80 + 48 = 191 | 12.3 | 21.8 |
| `--rows 6e6 --blocks 512 --labels text` | 210 + 142 + 51 = 410 | 29.8 | 32.9 |

The memory aim is met for the weekly tensor and the time aim is not. The peaks of the small cases are mostly the fixed
buffers of one call to `split`.

## What the profiles showed

- The first version took 92 and 97 ns in random order, against 78 and 93 for the present one beside it; with riders
  together, 82 and 92 against 67 and 70. `split` fell from 22 to 14 ns by compiling its loops for each instruction set
  and by joining fields into words, so that a record is two stores instead of five.
- Wrong guess: that prefetching a tile's 256 hash slots at once would hide the misses. On a table of 1.25 million labels
  it took 14 to 20 ns a lookup, no better than no prefetching (14 to 15). Prefetching 32 rows ahead took 11. A
  branch-free first probe took 25, or 15 with prefetching.
- Wrong guess: that huge pages help everywhere. With NumPy's, clearing pages took 1,069 of the profile's samples, and
  without them 78. But the cost of fresh small pages also swung from 102 to 1,748 samples between runs, so much of this
  is probably the host backing the guest's memory. Now only the hash tables ask for huge pages.
- A mapping for each small hash table made page faults the top entry for text in many small batches. Memory under 512 KiB
  now comes from malloc.
- Encoding text batch by batch, to avoid one large copy, made no difference that the noise let through (168 to 205 ns
  against 136 to 173), and was taken out.

## What it costs, and what is left

- About 1,200 lines of C. The tests also pass with AddressSanitizer and UndefinedBehaviorSanitizer (build
  `native/blocks` with `-fsanitize=address,undefined`, raise `MAPPED_BYTES` so that all memory is checked, and preload
  libasan).
- Repeats are summed only at the end, so memory follows rows, not cells.
- One bucket is sorted at a time, with 16 bytes of scratch a row (more for wide keys). A label that holds most of a
  block's rows therefore triples the peak (calculated, not measured).
- Text costs about three times as much as integers. The largest part is listing each chunk's riders, with three cache
  misses a label. Listing them in row order would avoid those, at the price of a second path. Not built.
