# The data path of a refresh

**The problem.** With 2.2 billion taps on 32 vCPUs, reading the new week, writing it, opening the window and building its blocks took 6.3 s of a refresh's 15.4. The aim for them was 2.5 s.

**The aim is missed by far.** RESULT

## Where the time went

`perf` recorded one refresh at `657ee745` on 32 vCPUs of an EPYC without AVX-512. Figures are milliseconds of a core.

| Phase | Whole | Idle | Our C | Python and NumPy | zstd | The system |
|---|---|---|---|---|---|---|
| Read and shuffle | 1,970 | 465 | 418 | 335 | 283 | 356 |
| Write | 1,360 | 298 | 435 | 324 | | 182 |
| Open | 2,560 | 622 | 897 | 422 | | 461 |
| Build | 680 | 215 | 40 | 115 | 94 | 70 |

Checksums, the block's hash and libc make up the rest. One function had over 0.2 s, the loop that opens events.

## The decision

| Option | What it could spare, s | |
|---|---|---|
| Numbered cards, with stored keys | 0.14 of labels in opening, 0.15 of look-ups, and 0.1 of packing the dictionary | Not built. It needs dictionaries that a drop compacts and an erasure reaches, a migration, and a block whose rows follow the dataset's codes. [The earlier reasons](opening-a-window.md#the-decision) stand. |
| Larger tiles | Some of the Python | Buckets of twice and four times the rows were written in 1.07 to 1.14 s and 1.15 to 1.20, against 1.07 to 1.16. |
| Opening the old weeks during the add | At most the add's idle 0.76 | Not built. Each card's eight weeks are sorted together, so seven would have to be written out and read again. |
| The new week from memory | An eighth of 0.07 | Files that are still being saved are now read where they lie. |
| A native loop from Parquet's pages to segments | Up to 0.4 (estimated) | Not built. It would repeat every check of the input. Smaller batches would bring the same gain in the cache, but each costs 10 ms: a quarter of the rows made reading 1.4 times as slow. |
| **Fewer passes and calls, in the same format** | | Built. Nothing migrates, and the storage's promises are untouched. |

## What each change gained

These are processor milliseconds of one node's share (85 million taps, of which 10.6 million are new) on a crowded Xeon, from single profiles. Its speed varied by a tenth. Blocks had the same hashes, and files the same bytes.

| Change | Before | After |
|---|---|---|
| Cards are unpacked, hashed and merged natively, 65,000 rows at a time | Merging 118, Python 330 | 78, 282 |
| Only cards that keep a row are merged: all of opening for one fare | 1,090 to 1,190 | 950 to 990 |
| A portion's columns come in one read, and a file's sums are added natively | Python 282, NumPy 89 | 211, 49 |
| Keys are sorted down the columns of a table of vectors, with AVX2 | 269 | 236 |
| The same on the EPYC, in ns a key, for 20 to 128 keys; for 200 to 800 | 1.2 to 1.8; 1.7 to 2.4 | 0.65 to 0.94; 2.4 to 2.9 |
| An entry's three indices are written by byte shuffles | 108 | 64 |
| A block from a dataset hashes only its slices | 101 | 1 |
| A dictionary's offsets and margins are stored compactly | Compressing 160 | 74 |
| **The write:** cards are ordered before rows are placed; one call packs a tile; one pass counts a file's sums | 1,070 to 1,160 | 580 to 820 |
| The same with a key, and 1.4% late, repeated and corrected rows | 1,800 to 2,080 | 1,580 to 1,850 |

With AVX-512 the new network is as quick as the old one.

TURNS

## Why a second fit opened the window again

A fit at rank 16 had loaded in 2.9 s right after one at rank 32, where `fe49e0b7` took 0.8. It did not happen in three new tries, and was no new fault. Nodes forgot their opened blocks in every sweep of any dataset, and a sweep follows each audit, two minutes apart, while a dataset's files change. The simulator's test of that then showed a second cause: a block's key named the holders of its files, which a repair changes.
Now only the sweep after an erasure or a deletion makes nodes forget, and the key has names and checksums. That run's logs are gone, so it is inferred that it met one of these two.

## Wrong guesses

| We thought | But |
|---|---|
| Python's share of opening was the work for each tile | Moving that into C took a seventh of it. The rest is spread over reads, threads and setting up, with no function over 25 ms. |
| One node's share of 3 billion taps stands for any size | See the small files above. Only a profile of the full size showed them. |
| Syncing every 512 kB costs the processor | 32 writers of 24 MB took 0.45 to 0.50 processor seconds, against 0.38 with one sync each and 0.44 to 0.54 with `sync_file_range`. |

LEFT
