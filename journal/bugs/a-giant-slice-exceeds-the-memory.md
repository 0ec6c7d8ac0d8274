# One giant card took a fit over `--memory`

Status: fixed.

Found by independent testing (model-run). Two fifths of the cards of 100 million taps were renamed `CASH`. With `--memory 2GB` the four nodes' peak was 2,695 MB, against 1,322 without that card. The result was right.

**Cause.** Tiles were spilled, but a bucket was opened whole, and a slice lies in one bucket. Its tiles, two sorting buffers, the marks and the entries were then in memory together.

| Option | Outcome |
|---|---|
| Refuse by the longest slice | It stops jobs that can finish. |
| Sort it in spilled runs, and merge them | A second path through settling, counting equal rows and writing cells. Not built. |
| Read its tiles once for each range of the next mode | Quadratic, and one busy station defeats it. Not built. |
| Deal its rows into spilled parts, which are ranges of the cells, and open each as a bucket | Chosen. A sample chooses the ranges, over all modes. The native code is unchanged, and the block is the same to the bit. |

Rows of one key may be of different cells. So with a key the rows are first dealt by its hash, which lists the superseded ones.

48 million taps with seven tenths of the cards renamed, on two nodes and two busy cores, one run each, for all processes together:

| | Peak, MB | Seconds | Fit |
|---|---|---|---|
| Ample memory | 2,259 | 26 | 0.38518231046 |
| `--memory 1100MB` | 1,021 | 33 | The same |

**Also mended.** Where `--unknown` named 2,000 of 1.4 million cards, the observed shares were computed with five dense copies of the cards' factor. Only the listed rows are now read, and the estimate knows of the two copies that remain.
A node's peak in training fell from 720 to 488 MB, and the whole fit takes 946 of its 1,100. A faint table's rows were solved all at once in float64, and are now solved 16,384 at a time.
That gain is not measured: a faint table of 600,000 rows at rank 32 was still in its first refit after five minutes, whatever `--time-limit` said.

**In a dataset,** a change unpacked all of a card's rows, new and stored, at over 100 bytes each. It now deals them into 128 spilled parts by the columns in which rows are compared, and merges a few parts at a time.
With two fifths of the taps on one card, a key, two nodes and `--memory 1100MB`, one run each:

| | Before | After |
|---|---|---|
| An add of 30 million | 1,808 MB, 8.5 s | 771 MB, 14.4 s |
| Then one of 3 million | 1,729 MB, 4.4 s | 553 MB, 5.6 s |
| A fit | 561 MB | 582 MB |

**One cell.** A cell that the sample shows to be common gets a part to itself, and a part that is still too large is dealt again. `giant_cells.py` counts its equal rows and adds its values, and the native code gets one row with the sum.
Merging the sums of parts would have changed the last bits of floats. So the values are dealt by their bits, and added one by one in the native order.
A second cause showed: equal rows take no room in a lane, so 4 million became one tile. A row now counts as 4 bytes at least.

**A card's packed rows.** No range within a hash was needed, since a week's files may overlap. A file now ends between two parts of a giant, and the next begins at the same hash. Merging passes over full files of one hash, or every add would rewrite them.
Portions of over 15% of a node's memory are read 4 MB at a time and spilled. No format changed.
With nine tenths of the taps on one card, a key of 62 bits, two nodes and `--memory 1100MB`, the sum of the nodes' peaks in MB:

| | Before | After, in two runs |
|---|---|---|
| An add of 40 million | 1,359 | 860 and 969 |
| Then one of 4 million | 897 | 591 and 584 |
| A fit | Not measured | 535 |

The card's node took 603 and 693 MB in the first add, which is more than its half. The next section has a likely cause.

**Millions of copies of one row or key** fell into one part of an add. They are now tallied: one row stands for all of its file's, with their number, and every count of the matcher is weighed by it.
With a key the winners are written. Without one, all rows are written in runs. A part that is large because the card has many different rows is dealt again.
Counting only a few copies of each row was not built, since it would change which overlaps are refused.

That left 896 MB on a machine of 550. A trace showed that all rows of the card lay in one lane, and that making its tile takes about 40 bytes a row. The lanes are now emptied when the longest needs a tenth of the node's memory.
Checking that once for each call failed (610 to 835 MB): equal rows take no room in a chunk, so one call brought over 10 million. The native code now stops after the chunk that fills a lane.

Nine tenths of the rows are one row, on two machines of 550 MB. The fuller machine's anonymous memory, in MB:

| | Before, one run | After, three runs |
|---|---|---|
| An add of 30 million | 2,247 | 375 to 418 |
| Then one of 10 million | 793 | 328 to 375 |
| The same with a key | 3,978 | 444 to 496 |
| Then one of 10 million | 1,453 | 415 to 438 |

**The check for repeats** samples cells by their hashes. It had two ways to gather tens of millions of rows on one node.

- The sample drew the giant cell. A batch whose sample is over four times its share is now tallied. If its rows differ, the files are sampled again by the columns that tell them apart. Tallying alone had failed (1,944 MB).
- The share for that second round was judged by each piece's first crowded batch. If that held only copies, all other rows were taken. Every batch now counts, which costs crowded files a pass over their other columns.

| 40 million rows, on the same machines | Before, MB | After, MB |
|---|---|---|
| 88% in a cell that the sample draws, with ids | 6,867, in 124 s | 455 and 465, in 28 s |
| 29% in one cell, in long stretches | 5,516, and failed after 196 s | 560. It was then refused with its figures, since its nonzeros need more. |

The first took 625 MB in one run until `giant_cells.py` sorted fewer rows at a time. The second was not run again after that.
The input that first showed this (1,715 MB of 1,100) was not kept. Two like it, whose giant was not drawn, took under 1,000 MB before these changes.

**What is still held whole,** by reading. None was seen to exceed the size.

- The searches for a key in two spellings and for lost zeros still unpack a card's rows together.
- A file of an earlier release has a card's week in one tile, which is read whole.
- The kernel sees one slice's nonzeros whole, at about 7 bytes each. The other modes' sizes bound their number.
- A list with more cells than the long mode has labels still takes the five copies, for which [room is left](long-lists-of-outages-were-not-estimated.md).

**Tests.** `tests/tensor/test_giant_slices.py`, `tests/tensor/test_stored_giants.py` and `tests/model/test_paged_special_cases.py`. For copies and the sample, `tests/tensor/test_many_copies.py` and `tests/tensor/test_repeat_bound.py`.
