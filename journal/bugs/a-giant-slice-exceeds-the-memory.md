# One giant card took a fit over `--memory`

Status: open. It is fixed for files and for a dataset's unpacked rows. A card's packed rows and one cell's rows are still held whole.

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

**What is left.**

- Files and portions are ranges of hashes, so a card's packed rows are held whole while they are written or read, with a key those of all weeks. Cutting them needs ranges within one hash in the ledger, which was not built. The search for a key in two spellings still unpacks a card's keys together.
- The rows of one cell are not split: 4 million took 52 MB. Parts would have to merge their last and first entries, which was not built.
- The kernel sees one slice's nonzeros whole, at about 7 bytes each. The other modes' sizes bound their number.
- A list with more cells than the long mode has labels still takes the five copies, for which [room is left](long-lists-of-outages-were-not-estimated.md).

**Tests.** `tests/tensor/test_giant_slices.py`, `tests/tensor/test_stored_giants.py` and `tests/model/test_paged_special_cases.py`. `tests/tensor/test_open_memory.py` has two expected failures.
