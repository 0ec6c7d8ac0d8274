# Loading: fresh pages, the interpreter, and bytes

Loading took 230 core-nanoseconds a nonzero on 32 cores, where its loops by themselves take about 60. On separate machines the shuffle and the block copies were
a third of a fit. [The figures](../docs/performance.md) have today's totals.

## The limits

For a row of `neighbourhoods`, in CPU ns on one busy Zen 5 core. The quiet 32-core Zen 4 below takes about 1.4 times as long with all its cores at work.

| Stage | Before | Now | Limit, and what sets it |
|---|---|---|---|
| Decode Parquet and check it | 15 | 12 | About 11: Arrow's decoders of runs and bits |
| Group, pack and route | 7 | 6 | About 3, estimated: one read of 24 bytes and a write of 4 |
| Number the labels and make runs | 8 | 8 | About 5, estimated: three lookups, and a miss in the cache for each group |
| Sort and write | 21 | 12 to 15 | About 8, estimated: 2.5 to rank, 2 to look up, 3 for the margins |
| Get and return 11.5 bytes of pages | 6 to 8 | 2 to 5 | 0.5 in huge pages |
| The interpreter, among 32 nodes | Not measured; 22 with batches of 128K rows | 12 | |

A gigabyte of small pages takes 0.54 s to get and 0.15 s to return, and one of huge pages 0.036 and 0.007. But a VM that has given its free memory back
to its host paid 2.9 s for the same huge pages. That explains why [they once seemed to lose](building-blocks.md). Small pages are as dear there, except
for the scraps that were freed lately. So blocks under 64 MB keep small pages, and the others take huge ones.

## One machine

2.99 billion nonzeros from the disk, on 32 quiet cores: `python benchmarks/spans.py DIR --cold --only-load`. Seconds, the median of three runs in turns. The two pairs ran on different VMs.

| | Client | List and survey | Shuffle | Sort | Build | In all | Peak GB |
|---|---|---|---|---|---|---|---|
| 3c045e6 | 1.2 | 1.7 | 14.1 | 5.0 | 0.9 | 23.0 (22.3 to 26.9) | 31 |
| Batches of 128K rows, huge pages, the new sort | 1.2 | 1.4 | 13.2 | 3.4 | 0.9 | 20.1 (19.9 to 20.9) | 27 |
| 3c045e6 | 1.0 | 1.5 | 11.0 | 4.2 | 0.8 | 18.6 (18.2 to 20.1) | 31 |
| **7b79878** | 0.0 | 0.9 | 8.8 | 2.8 | 0.9 | **13.6** (13.3 to 13.6) | 28 |
| The same with batches of 128K rows, one run | | 0.9 | 9.2 | 2.8 | 0.9 | 13.9 | 28 |
| With batches of 1M rows, one run | | 1.0 | 10.3 | 2.9 | 1.0 | 15.2 | 30 |
| With three bundles in flight, one run | | 0.8 | 9.2 | 2.7 | 0.9 | 13.7 | 28 |

| Change | Why | Its own gain |
|---|---|---|
| Batches of 256K rows, each narrowed at once | 2M rows waited in 24 bytes each, and every pass over them went to main memory | 1.5 s, against the row with 1M |
| A message a bundle, and chunks added in the background, 2 MB at a time | A sender waited until the busiest of 32 peers had added its chunk. Each trip to a thread began with empty caches. | Busy cores in the shuffle 25 to 29, and a node's time in `send` 9 s to 2. They went in together. |
| Keys go to their slices without a loop for each group; tiles without repeats skip the summing; 64-bit indices in the loops | Python builds with `-fwrapv`, under which GCC did not vectorise `keys[i * words + word]` for an `int i` | 21 ns to 12, side by side |
| Runs in slabs, which double | Runs were returned in slivers, so they could not be huge pages | With the block's pages: the system's cores during the sort, 3.8 to 1.1 |
| A local client only looks for the names | It opened all 837 files before the nodes did | 1.0 s |
| One host's nodes share the listing out | Each of 32 opened all 837 | 0.5 s |
| Parquet is read through a buffer of 64 KB, and fingerprints without reading ahead | With 1 MiB, and a disk that reads 8 MB ahead, a look at each file's first rows could read all of it while the cores idled | Not measured by itself. With the two rows above, a whole command's listing went from 3.1 s to 0.9 cold and from 4.5 to 1.2 warm, against 56597c8. |
| The plan goes out beside the first bundles | A wait for every node | Not measured by itself |

Wrong guesses:

- That smaller batches would halve the shuffle. They gained 7%: each batch also pushes the interpreter out of the cache, so its Python costs several times what it does in a loop.
  The profile of 5 nodes had hidden both that and the cost of a message. 32 nodes on the same 5 cores showed them.
- That the margins wait on repeated additions to one row. Adding whole runs from running sums changed nothing (19.7 ns against 20.0, on one core in turns), and cost the stand-in 2 ns.
- That finding the groups' ends 64 rows at a time would speed up the split: 6.2 ns against 6.0, and 10.7 against 11.4.

Other inputs, old and new at the same time on three cores, in CPU ns a row with the nodes' start: rows in random order 265 and 247, CSV 633 and 597, raw taps with text 501 and 539.
One run each, on a busy machine. Text still comes in batches of 1M rows, over which its labels repeat.

## Separate machines

A one-core VM pays about 4.5 ns of its core for each byte that it receives. A row travelled as 4.3 bytes over two hops, and then as 4.3 more to each of two keepers.

| Encoding | Bits a row of a chunk | Of a block | CPU ns a row, to and fro |
|---|---|---|---|
| Before: whole bytes; blocks by zstd 1 | 34 | 34 | 0; for blocks 16 and 10 |
| Differences in byte planes, LZ4 | 26 | 16 | 15 and 3, without making the planes |
| The same with zstd 1 | 16.5 | 9.7 | 21 and 10, likewise |
| **Tiles of low bits, with exceptions** | **16** | **10.6**, after the store's zstd | About 10 and 10; the store's zstd adds 4 |

A column keeps its numbers or their differences, whichever is smaller. Each has a few low bits, and a flag says which have more. So a station that repeats costs one bit,
and a small count three or four. Chunks of the stand-in take 3.0 bytes for 4.4, and its blocks 2.6 for 4.2. Rows in random order take 6.3 for 8.1. Lists of text are not squeezed.
Within one host the bytes are cheaper than the squeezing, so chunks go as they are.

On 64 VMs with 5.9 million nonzeros each, the shuffle went from 2.35 s to 1.85 by the squeezing, and to 1.6 or 1.7 with fewer messages. Storing a block went from 1.5 s to 0.5 at the median.
The search beside the copies went from 4.3 s to 2.9 cold, and from 2.9 to 1.4 warm, with other changes to the search in between. The slowest VM, which must read its own files, now ends the shuffle.

## A slow node

A node whose own blocks have chunks waiting asks for no further bundle, so all its time goes to what only it can do. It still has to add and sort a whole block,
so loading is held up by it. With one of five nodes stopped four fifths of the time, on an overloaded machine, 113 million nonzeros took 7.4 and 7.5 s to load (3c045e6: 10.0 and 11.3), and 2.4 and 5.5 s without.
Only a smaller block, or none, would mend that, and the grid is chosen before any node's speed is known.

## What is left

On 32 cores the shuffle and the sort take 124 core-ns a row, three times the sum of the limits above, which leave out the sockets and the interpreter. Arrow and the Python around it are the largest part. A reader of our own for Parquet's integer
encodings could pack rows straight from the pages, at the price of a second reader. CSV of integers is read as text, and costs six times as much as Parquet.
