# A load's reading and shuffle have a flat profile

An add of a raw week should be bound by decoding and the disk. A prototype without checks, copies or a ledger took a third of the add's time. This entry is about the add's first half, up to each bucket's tile, which a cold fit of files shares.

**That half now takes 0.84 of its processor time, and the shuffle of a cold fit of eight weeks 0.94.** The prototype's is about two thirds, and decoding alone is a third.

## How it was measured

Four nodes on four cores of a busy Sapphire Rapids VM added 42 million taps of `generate --raw`. Seconds varied by a third from run to run, so the figures are `perf`'s samples, scaled so that zstd takes 40 ns a tap. Alone on a core it takes 29. They are of single runs, and differences under 2 ns are noise. **Nothing ran on 32 cores.**

| ns a tap | Before | Now | Limit, and what sets it |
|---|---|---|---|
| zstd | 40 | 40 | The library. Another build of it took 0.93, and the system's 1.19. |
| Our native loops | 58 | 49 | About 30, estimated: each row is written and read four times |
| The system: copies and fresh pages | 26 | 16 | 3, to read the file once |
| Python, with the nodes' own duties | 17 | 15 | |
| NumPy, libc and the files' digests | 14 | 10 | |
| **In all** | **155** | **130** | |

A long load spreads the fresh pages over more rows, so it gains less: eight weeks took 132 ns a tap, and 141 at `fe49e0b7`.

In one thread, the prototype took 63 ns to decode, 23 to deal and 25 to number and place, where the product took 57, 22 and 34. So its lead came from the checks, the fresh pages and the writing, and not from a better shuffle. That is why the segments and lanes stay.

## What was changed

| Change | Its own gain |
|---|---|
| One scan of a column of ids finds whether it is bare and how it is spelled, where there were three | 4 to 5 ns |
| Each block has a fixed region of the shared memory, and a short load sends eight times, so the same pages are filled again. A byte of fresh shared memory costs 1.0 ns, and asking for the pages at once saves only 6%. | With the next row, page faults fell from 231,000 to 125,000, and the system's time by 7 ns |
| Lanes may grow 2.5 times as large if all rows then fit. A week of 32 nodes was just over the limit, so each bucket had two tiles. | Half as many tiles to merge |
| Files are hashed through 512 KB, and not through 16 MB of fresh memory | 0.5 ns in a loop |
| An array's address is read from its struct, and a job that is alone asks who goes first 40 times a second | About 2 ns together. All native calls gain. |
| A UUID travels as its digits | 21 bytes a row for 40, and 307 ns for 354 in one thread |
| The search for a second header in text begins with a column of numbers | 368 ns for 383 |
| Once a piece has its first rows, the disk is told of the next | Not measurable on four cores, which need a fifth of the disk's rate |
| An add hashes each file on the node that has just decoded it. It had read all files at once, in another order than the decoders. | Not measurable either. An estimated 0.2 s of a week where the disk is the limit, and fewer reads of a shared folder. |

## What did not pay

| Tried | Result |
|---|---|
| [Batches of 240,000 rows, with each dictionary checked once](../experiments/small_batches_of_text.patch) | 130 ns against 122 with whole row groups. A pass over 4 MB costs as much a byte as one over 14 MB, since only the second-level cache is quicker than memory. A batch has 4 to 6 ms of fixed costs. |
| Checking each dictionary once, in whole row groups | About 3 ns, mostly since the generator writes unused words. It needs a second kind of batch. |
| Decompressing 0.5, 4 or 32 MB at a time, for 1 MB | No difference |
| Huge pages for the whole heap | 3%, and an idle node would be larger |

The wrong guess was that smaller batches would keep the passes in the cache.

## What is left

- One native loop from pages to segments, 20,000 rows at a time, would save an estimated 22 to 30 ns. It would be a second reader, which repeats the rules for the plainest Parquet. Ids that begin with a dictionary, as PyArrow writes them by default, would gain nothing. Nor would files with a zone or a filter.
- Reading past the page cache took 0.2 ns a tap for 3.5 to 5.6, and one stream ran at 2.2 GB/s for 1.4. An add would then read each file twice, once for its digest.
- Describing a file takes 16 ms, in a dozen checks of about 1 ms each.
