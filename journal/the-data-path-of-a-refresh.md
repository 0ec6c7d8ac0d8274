# The data path of a refresh

**The problem.** With 2.2 billion taps on 32 vCPUs, reading the new week, writing it, opening the window and building its blocks took 6.3 s of a refresh's 15.4. The aim for them was 2.5 s.

**The aim is missed by far.** They now take about 5.5 s. The write went from 1.3 s to 0.95 and the build from 0.43 to 0.33. Opening went from 2.6 to 2.3, and now overlaps the saving of labels. Reading is unchanged. No stored format changed its meaning.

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

**Small files.** In the runs below, the loop that opens events took 560 ms of a core, which was no less than before. At this size a node's week has 48 MB, which made a file of 36 MB and one of 12. The second had no room for its sums, so every fit counted a quarter of the rows again. A range now ends with no small file, and that loop took 315 to 385 ms with its unpacking. That includes one more change, an unpacking without shuffles across a vector's halves, whose gain was within the runs' spread.

## At full size

`benchmarks/refresh.py` with 16 million riders refreshed one cluster's folder in turns, with `d145d217` and with the same tree without the changes to the write, the opening, the network and the block's hash. Both had the compact dictionaries, and both still made small files. Rows are in the order in which they ran, in seconds.

| | Whole | Shuffle | Write | Open | Build |
|---|---|---|---|---|---|
| Without | 16.90 | 2.01 | 1.69 | 4.31 | 0.43 |
| With | 14.08 | 2.15 | 1.06 | 2.29 | 0.33 |
| Without | 15.00 | 2.07 | 1.33 | 2.55 | 1.24 |
| With | 14.22 | 2.12 | 1.13 | 2.51 | 0.32 |
| Without | 14.66 | 2.20 | 1.46 | 2.76 | 0.44 |
| With | 14.02 | 2.10 | 1.10 | 2.44 | 0.32 |
| Without | 13.67 | 1.97 | 1.29 | 2.58 | 0.43 |
| With | 13.57 | 2.03 | 1.04 | 2.43 | 0.35 |

Loading for weekends took 3.2 and 3.0 s without, and 2.5 and 2.4 with. For one fare it took 2.4 and 2.6, against 2.3 and 2.0.

`34150f00`, which makes no small files, then ran alone on another such machine:

| | Whole | Shuffle | Write | Open | Build |
|---|---|---|---|---|---|
| 1 | 15.80 | 2.00 | 1.06 | 4.68 | 0.33 |
| 2 | 15.54 | 1.97 | 0.98 | 3.76 | 0.87 |
| 3 | 12.94 | 1.92 | 0.94 | 2.32 | 0.32 |
| 4, under `perf` | 14.25 | 2.00 | 1.00 | 2.29 | 0.34 |
| 5, with the new week in the page cache | 13.41 | 1.84 | 0.98 | 2.37 | 0.64 |

On all three machines, with old code and new, the first openings after the load took about twice as long, in processor time too. We suspect memory that the host had yet to give to the machine, but did not measure it.

This is the third refresh, by `benchmarks/time_table.py`. [Its columns](where-the-time-goes.md) are seconds since the submission.

| Stage | From | Half | 90% | Last | Computing | For data | For others | The last ones |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Read and shuffle | 0.2 | 2.1 | 2.1 | 2.2 | 79% | 19% | 2% | computed 0.2; passes ×1.3 |
| Write the week | 2.2 | 2.9 | 3.0 | 3.1 | 76% | 11% | 13% | waited 0.1; passes ×1.0 |
| Open the window | 3.2 | 5.1 | 5.4 | 5.5 | 76% | 12% | 12% | computed 0.1, waited 0.2; passes ×1.1 |
| Labels and blocks | 4.9 | 5.6 | 5.6 | 5.6 | 61% | 37% | 2% | computed 0.5; passes ×1.3 |
| Save the labels | 4.9 | 5.6 | 5.6 | 5.7 | 58% | 24% | 18% | computed 0.5; passes ×1.1 |
| Warm check | 5.8 | 6.2 | 6.3 | 6.3 | 73% | 14% | 13% | waited 0.1; passes ×1.2 |
| Pass 1 | 6.3 | 8.3 | 8.6 | 8.7 | 86% | 1% | 13% | began late 0.1, computed 0.3; passes ×1.2 |
| Pass 2 | 8.7 | 8.7 | 8.8 | 8.8 | 55% | 14% | 31% | |
| Pass 3 | 8.8 | 8.9 | 8.9 | 9.0 | 79% | 2% | 18% | |
| Pass 4 | 9.0 | 9.0 | 9.0 | 9.1 | 66% | 7% | 27% | |
| Later passes | 9.1 | 10.0 | 10.1 | 10.2 | 85% | 1% | 14% | computed 0.1; passes ×1.1 |
| Save and score | 10.2 | 10.8 | 10.8 | 10.8 | 80% | 18% | 2% | |
| Export | 10.4 | 11.9 | 11.9 | 11.9 | 37% | 58% | 5% | |

## Why a second fit opened the window again

A fit at rank 16 had loaded in 2.9 s right after one at rank 32, where `fe49e0b7` took 0.8. It did not happen in three new tries, and was no new fault. Nodes forgot their opened blocks in every sweep of any dataset, and a sweep follows each audit, two minutes apart, while a dataset's files change. The simulator's test of that then showed a second cause: a block's key named the holders of its files, which a repair changes.
Now only the sweep after an erasure or a deletion makes nodes forget, and the key has names and checksums. That run's logs are gone, so it is inferred that it met one of these two.

## Wrong guesses

| We thought | But |
|---|---|
| Python's share of opening was the work for each tile | Moving that into C took a seventh of it. The rest is spread over reads, threads and setting up, with no function over 25 ms. |
| One node's share of 3 billion taps stands for any size | See the small files above. Only a profile of the full size showed them. |
| Other sizes of a part, a prefetch of tables or keys, or AVX2's gather would suit the EPYC | The native loops took 648 to 763 ms with them, and 591 and 707 without. |
| Syncing every 512 kB costs the processor | 32 writers of 24 MB took 0.45 to 0.50 processor seconds, against 0.38 with one sync each and 0.44 to 0.54 with `sync_file_range`. |

## What stands in the way

| Phase | Takes, s | Its limit (computed) | The rest |
|---|---|---|---|
| Read and shuffle | 1.95 | 1.5: the columns have 2.9 GB, and 32 readers got 2.0 GB/s from that disk | From the page cache it still took 1.84, so the processors bind as well. Both must gain before either shows. |
| Write | 0.95 | 0.35, which is our C | Python 0.2; copies, checksums and the system 0.2; waiting 0.2 |
| Open | 2.3 | 0.8: our C 0.65, and reading and fresh pages | Python 0.31, waking threads 0.15, the week's syncs 0.05, the labels' offers and saving about 0.3, and waiting 0.55 |
| Build | 0.33 | 0.1 | Two thirds is waiting for the labels' owners. |

So these loops on this disk allow about 2.8 s, which is above the aim even without any interpreter or waiting. Numbered cards would take 0.3 from that.
The next step is the second that opening spends in Python, in waking threads and in waiting. A node's reader, its compute thread, the writers of the week's two copies and its event loop share the interpreter's lock then. Reading and checking a step in one native call, and writing a file in another, would show how much of it is theirs.
A cold fit of files gains only the network and the dictionaries. Of its 187 ns a tap on the Xeon, reading takes 80, scattering 26, lanes and tiles 38, and opening 43.
