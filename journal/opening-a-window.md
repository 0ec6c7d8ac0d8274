# Opening a window, and why cards are not numbered yet

**The problem.** A fit of a dataset spent 4.3 s of a 23 s refresh on opening its tiles. A prototype with [numbered cards and stored keys](the-stored-format.md) did that in about a tenth of the time.

**The result.** Opening takes **0.50** of its processor time, 0.45 for weekends and 0.31 for one fare. The prototype takes 0.14, so its figure is missed by far. A stored row is as large as before, and nothing migrates.

## How it was measured

One process opens one node's share of the full size: 85 million raw taps of 1.06 million cards, in eight weeks, at 12,000 stations. The processor is an Emerald Rapids Xeon on a crowded host. Figures are processor seconds from three alternating runs, against `cc46a29b`. Blocks, margins and totals had the same hashes in every run.

| Seconds | Before | After | Prototype |
|---|---|---|---|
| The whole window | 2.57 to 2.77 | 1.26 to 1.37 | 0.34 to 0.38 |
| With the hand-written loops for AVX2 | 2.59 to 3.03 | 1.26 to 1.49 | It has none |
| Files that were stored before | | 1.65 to 1.92 | |
| Weekends | 2.04 to 2.35 | 0.93 to 1.00 | |
| Students | 3.08 to 3.88 | 0.99 to 1.06 | |

The students' runs each include an import of pandas before, which took 0.5 s. On 32 vCPUs of an EPYC without AVX-512, with 2.1 billion taps, opening went from 3.3 to 3.6 s at `fe49e0b7` to 2.4 to 2.5, which is only **0.71**. Those runs did not alternate. `benchmarks/refresh.py DIR --spans` shows the phase.

## The decision

A profile of a node gave our C 53%, Python and NumPy 26%, the system 8% and zstd 6%. Labels were about a tenth, since a week has 17 rows for each card. Most went to things that the prototype does not do at all: six tallies for each row, the mapping of codes, checksums, and Python for each tile.

| Option | |
|---|---|
| Numbered cards, in dictionaries of the dataset | It spares the labels. But shards, samples and warm starts need a block's cards in the order of their hashes, and ranges change with the number of nodes. A drop must compact dictionaries, an erasure has a second place to reach, and one lost dictionary loses all weeks of its range. A job must still save its own labels, since it outlives a drop. |
| **Tiles that stay whole, with a card's hash as its number** | Every promise holds as it did. |
| Mapping the files | It would spare 0.07 s. A file that is cut off or a failing disk would then kill the node with SIGBUS. |

## What each change gained

These are single profiles or runs, so differences under 0.05 s are noise.

| Change | Before, s | After |
|---|---|---|
| The sorting network works on pairs of vectors, so that no minimum or maximum is thrown away, and stays in registers | 0.24 | 0.14 |
| That, with buckets of 8 million rows, runs that are joined card by card, and margins that are read from the sums | 3.1 | 2.5 |
| Heads are packed in bits where that is smaller, and local parts are read without a request | 2.5 | 2.0 |
| **A file carries its sums** by day, hour and label. Void and cancelled rows are subtracted. | 1.9 | 1.3 |
| A filter's riders are counted only until each label has ten | 1.4 | Under 0.01 |

The sums cost an add 0.12 s, and a row 0.045 bytes, which the packed heads win back. So files now end at 32 MB and not 24. The sums serve only a file that lies wholly in one block, and that no filter cuts.

## Wrong guesses

| Tried | Result |
|---|---|
| We blamed the tallies on the cache, and laid each station's days and hours side by side | 1.26 to 1.41 s in the native loop, against 1.28 to 1.30. Each table costs about 2 ns a row, even one of 12 kB. Without any, the loop takes 0.74 s. |
| Loading eight places before their eight increments | No gain |
| Unrolling the network for up to 128 keys with AVX2; prefetching runs; making keys in place | No gain |

## What is left

| Part | Seconds, with AVX2 | What would remove it |
|---|---|---|
| Sorting | 0.23 | Nothing known but a network across 16 cards at once |
| Joining runs, merging equal keys, writing entries | 0.27 | A block of 32-bit keys would spare about 0.08 |
| Unpacking three columns, and mapping their codes | 0.22 | Stored keys, if a block's shared rows could follow the dataset's codes and not their hashes |
| Heads: unpacking, hashing, merging | 0.15 | Numbered cards |
| Python and NumPy, for 1,000 tiles and 660 reads | 0.26 | A few large tiles, which numbered cards would bring |
| Reading and checksums | 0.09 | |
| Fresh pages | 0.09 | A block of 32-bit keys would spare a third |
| Tallies of small files, which have no sums | 0.09 | |
| Afterwards: packing the cards' dictionary; the block's hash; counting each station's riders | 0.16; 0.08; 0.04 | Dictionaries of the dataset would spare the first, if jobs could keep them |

By these figures, labels are a sixth of opening and building. Numbered cards with stored keys would take opening from 1.4 s to about 0.75, and a block of such keys to about 0.65. That is an extrapolation.
