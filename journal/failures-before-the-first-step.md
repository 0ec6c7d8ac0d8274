# Failures before the first step

## The problem

[Late blocks](late-blocks.md) made a failure in training cheap. One in the load or the search still cost everybody: on 70 machines, two kills in the search took 11.5 s. And with one machine of eight replaced every 4 s from the submission on, a fit had no end.

That fit still had no end after this work, for the reasons [below](#what-stands-in-the-way). It [has one now](bugs/a-fit-has-no-end-under-frequent-kills.md#the-fourth-attempt).

## Among many machines

These were found by reading, and the stories in `tests/simulation/test_own_share.py` fail without them. **None was timed on separate machines.**

| A failure cost everybody, since | Now |
|---|---|
| A load was cut into four blocks a node, so all opened or shuffled everything again. That was done on up to 256 nodes. | Only up to 32 |
| During a search, a dataset's lost block went to a node that had its tiles, although others were idle | Over 32 nodes, an idle one takes it |
| The leader or a ledger's host could take it before a free spare | They go last |
| A second block on one node ended the next epoch for an assignment, whatever that cost | If such nodes have at most a 16th of the slices, they must first have cost as much |
| A warm start's check waited for the lost block | It waits only if its samples are of that block. A search after it takes stand-ins. |

More spares were not tried. A dataset's fit has none but the leader and the ledger's hosts, and fewer blocks would no longer match the ranges that the adds wrote.

## Among eight

Machines are network namespaces of 0.45 of a core, and the job is 101 million nonzeros at rank 32 from files. **All of it shared four cores and a busy disk, and each case ran once.** A clean fit took 18.6 to 22.4 s. A new machine joins after 5 s, so six or seven work.

| One replaced every 4 s | Loaded after | Every block on three machines | Training from | End |
|---|---|---|---|---|
| `fe49e0b7` | Not in 100 s | | | None in 100 s |
| Before this work | 18 s; once not in 56 | 65 s | 76 s | None in 80 s |
| The survivors' blocks are stored before the search | 18 s | 69 s | | None in 72 s |
| **The lost ones are built again and stored first too** | 18; 14; 13 s | 38; 38; 22 s | 48 s in the first | None in 90, 110 and 150 s. The second was in its last save. |

The search was made cheaper between the third row and the fourth, so their times in training do not compare.

Before, the search, the copies and the rebuilding shared the cores, and the next kill cancelled all three. Storing only the survivors' blocks did nothing: a rebuilt block was still unstored at the next kill, and one such block costs as much reading as eight.

### Slow machines, and the methods

Seconds, with the ratio to the same code's clean fit.

| | `fe49e0b7` | `elastic` | `sync` | `average` |
|---|---|---|---|---|
| Clean | 20.5 | 18.6; 22.4 | 20.6 | 32.5 |
| One at a fifth from the start | 20.8 (1.02) | 24.8 (1.33) | | |
| The leader at a fifth from the start | 28.6 (1.40) | 24.8 (1.33) | | |
| One at a twentieth from the search | 28.0 (1.37) | 24.4 (1.31) | | |
| One at a fifth from training | 21.6 (1.05) | 26.2 (1.41); 23.8 (1.06) | 22.9 (1.11) | 38.5 (1.18) |
| One at a twentieth from training | 24.9 (1.22) | 26.5 (1.42); 30.5 (1.36) | 23.3 (1.13) | |
| Three kills 4 s apart, once the blocks are stored | | 28.7; 31.1, which was verified | 30.0 | |
| A kill every 4 s from training on | | No end in 55 and 70 | No end in 70 | |

So slow machines cost up to 1.42 against an aim of 1.3, and no gain on `fe49e0b7` shows. `elastic` does not beat `sync` here, since both move the slow machine's work. The 40 s of [an earlier run](late-blocks.md#what-was-measured) under kills, on a quieter computer, did not repeat.

The search took 4 s in some runs and 7 to 9 in others. After a short one, training began before the blocks were stored. Then all waited 4.4 s while the slow machine handed its block over, or it was read again. That is the first figure in both rows of training. With a stored block the pause is 1 to 2 s.

## What stands in the way

**The load** needs all blocks at once. After a kill it takes 1.3 to 1.6 s to read and send, 1.2 to sort, 0.8 to 1.0 to build and 0.4 for the baseline, and a gap leaves 3.6. The victim is the oldest machine, which has taken over twice its share of the pieces and blocks. So the load ends by luck. The remedy is to keep each block's offer and totals when it is lost, so that it need only have been there once.

**The first step** needs every block too. To begin without one, the controller must take in a block that it has no estimate of, without spoiling its best loss or its groups. That was not built.

**Training** makes two steps between kills, since the machines also copy 170 MB or more for each. A returning block's first estimate shows no gain, so that round cannot end the fit. Its second can show a large one, probably since the refit left its rows short: 7,000 to 19,000 in three of the last ten returns, where other blocks had under 1,000. So of 19 rounds after the first kill, 7 could be judged. Their residual fell to 1.09, and rose again to 2.6 and 4.1 with two such returns. Leaving the second estimate out too would leave no round to judge. Private rows that outlive their machine would remove both the refit and that gain.

## Wrong guesses

- **That survivors repeat much of the build.** A block is renumbered only once already. Their offers take 0.2 to 0.5 s, beside 2.5 s for the lost blocks, so they are still made again.
- **That a fit without a residual should be taken to have six periods left.** A long one beside a half-speed machine then never moved its work.
