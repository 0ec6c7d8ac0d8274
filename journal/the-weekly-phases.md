# The weekly fit outside the shuffle

**The problem.** With stored datasets, the passes, the save and the export are most of a refresh. At 3 billion raw taps on 32 vCPUs, a warm fit trained for 10.3 s, saved in 2.1 and exported in 1.8. The aims were 6, and 2.5 for the last two.

## Where the time went

One block of 58 million nonzeros and 750,000 cards, at rank 32, on a shared Xeon with AVX-512. Tensor A has 1,200 stations, and so as many cards a station as the full size. B has 12,000, and so its use of the cache.
These are single runs, in processor seconds. The limits are computed.

| Warm, on A | Before | After | Limit |
|---|---|---|---|
| The first pass, which fits every card from an even row | 1.70 | 1.85 to 2.0, with the anchor | 0.7: a gather, about five inner steps of 7 vector operations, and a scatter |
| The second pass | 0.96 | 0.13, and 0.13 for two looks | |
| The last refit | 0.63 | 0.92 | 0.35 |
| The score | 0.42 | 0.02 | |
| Packing the rows, and their norms (B) | 0.42 | 0.08 | 0.02: one read of 96 MB |
| Unpacking them, and writing Parquet (B) | 0.67 | 0.41 | 0.22, which Arrow's writer takes alone |

The kernel is within about three times its limit, on a core whose other thread is busy. So the gain had to come from fewer visits.

## On 32 vCPUs

Half of the full size, 1.5 billion taps, on an AMD EPYC: `benchmarks/raw_taps.py DIR weeks warm` after `--scale 0.5`, with `3a817f84` and `d5d1f8d8` in turn and seeds 1 to 3. Every total was exact, and a pair's fits agree to 0.06%.

| Seconds | Cold, before | After | Warm, before | After |
|---|---|---|---|---|
| List | 2.19, 1.45, 1.41 | 1.21, 0.89, 1.20 | 2.87, 1.48, 1.50 | 1.08, 0.96, 1.02 |
| Survey | 0.90, 0.75, 0.74 | 0.65, 0.58, 0.63 | 1.17, 0.71, 0.66 | 0.65, 0.57, 0.59 |
| Search | 2.06, 2.06, 3.98 | 1.94, 1.95, 4.04 | 0.64, 0.71, 0.75 | 0.65, 0.63, 0.76 |
| Train | 8.29, 7.91, 7.57 | 5.19, 5.74, 5.73 | 5.04, 5.31, 5.66 | 4.41, 4.26, 4.53 |
| Save | 1.38, 1.21, 1.18 | 0.39, 0.45, 0.48 | 1.17, 1.14, 1.27 | 0.46, 0.47, 0.52 |
| Export | 1.17, 0.85, 0.86 | 0.51, 0.57, 0.55 | 1.12, 1.19, 1.35 | 0.90, 0.87, 0.92 |

Training now includes the score. Doubled, a warm fit would train for under 9 s, **which misses the 6**, and save and export in at most 2.8. Before the estimated passes it trained for 5.3, 5.2 and 6.8 s.
At that commit, 3 and 30 million nonzeros on 8 cores took medians of 1.88 and 2.56 s, against 1.90 and 2.92.

## Each change's own gain

| Change | Gain | Cost |
|---|---|---|
| **A look:** a step that only gauges. A gauge tells of the center before its step, so knowing had cost a pass, or a guess that could waste a refit. | Cold on A, one whole pass for two: 3.71 s to 3.21. Nothing warm. | 0.01% of that fit. An exchange more, so only from 2^24 nonzeros a thread. |
| **The last refit scores** while a card's products are in the buffer. [It had been ruled out](last-refit.md) since the refit's rows are floored. After a whole pass no entry needs the floor. | 0.42 s to about 0.2 on A. On 100 million tidy nonzeros, the score's own call takes 0.05 s. | |
| **Estimated passes** (below) | 0.95 s to 0.13 for each | 0.15 s for the anchor |
| **Rows are stored without zeros:** a bit for each entry, and the values | Saving 0.42 s to 0.08; exporting 0.67 to 0.41; 18.4 MB to 14.7 | Stored format 3 |
| A loop for three narrow indices, one instruction to widen the values, and the next card's row asked for early | 0 to 15% of three passes in paired runs, and mostly 6% | |
| Describing a file no longer runs three regular expressions and four hash tables over its sample of ids | 66 ms a file to 26 | |
| Each machine's nodes take their own turns at its files | A machine with every 16th file gave all of them to one of its 8 nodes, which explains [the listing on 16 machines](raw-taps-on-16-machines.md). Not timed there again. | |
| The survey partitions its labels instead of sorting them | The sorts took about 0.1 s a piece. | |

## Estimated passes

A warm fit's first pass gains 1.5 times what rest allows, and the second shows that this was the new week's noise and no creep. We could have allowed the first pass twice the limit, but that would hide a real creep.
Instead the first pass also counts the last eighth of the cards alone. A later step visits only those, and adds eight times their change to the block's counts.

These are the gains of the second and third steps, in millionths of the fit, with 120,000 riders and every guard off:

| Tensor, stations, blocks | Real passes | By ratios (`experiments/estimating_by_ratios.py`) | By differences |
|---|---|---|---|
| `neighbourhoods`, 100, 16 | 47, 88 | -3,534, 2,975 | 41, 57 |
| `lines`, 100, 4 | 13, 9 | -233, 176 | 10, 5 |
| `stand-in`, 200, 32 | 58, 31 | -91, 98 | 55, 0 |
| `neighbourhoods`, 1,200, 16 | 203, 123 | -27,638, 23,843 | 51, -35 |

We had guessed that ratios are safer, since they keep counts positive, and on A they were as good. But an entry that the sample hardly has gives any ratio at all.
With few riders a station, the last two rows, even differences add as much noise as they gain, **and that would pass for rest**. So the sample needs 160 riders a station, the pace must be within five times the limit, there are at most two such steps, and each counts as two thirds of a pass.

On A the fit is 0.362375, against 0.362376 with a real pass. From that result, 200 plain passes of the product's kernel gained 0.04% overall, 0.11% on the worst 512th by activity, and 0.08% on the quietest tenth.

### An independent audit

A model that did not write the change fitted warm weeks through the command: 490,000 riders, 100 stations, rank 16, and about 18 million nonzeros in each of two blocks. All said "converged", and `verify` agreed with each.
These are the gains of 200 more passes of the kernel of `benchmarks/audit.py`, in percent. The limits are 1 overall and 25 on a group. For `--fix` and the mask, the passes held the stations or filled in the dark cells.

| Week | Estimated passes | Overall | Worst 512th | Quietest tenth |
|---|---|---|---|---|
| `stand-in`, the third in a row with estimates | 2 | 0.022 | 1.25 | -0.02 |
| One station shut for two days | 2 | 0.022 | 1.25 | -0.02 |
| `--fix station` | 2 | 0.021 | 0.35 | 0.00 |
| A worker killed after the first estimate | 1, then real ones | 0.012 | 0.90 | -0.02 |
| 3% of station-hours declared unknown | 0 | 0.022 | 1.55 | -0.03 |
| `lines`, with `closed-station` | 0 | 0.021 | 0.25 | 0.03 |
| `lines`, with `new-fare` | 0 | 0.003 | 0.06 | 0.01 |

Ordinary weeks of `lines` and `neighbourhoods` took no estimated pass at this size, so they paid for the anchor and gained nothing from it.

Once false hubs no longer spoiled its start, the test of an estimate's gain failed: 14 millionths against a real pass's 45. Its measure was at fault.
A refit stops early, so a real pass was credited with about 30 millionths for visiting the riders once more, which the poor start's gain of 200 had hidden.
With the riders' rows solved to the end, or refitted from even rows as the test now does, the estimate gains 1.00 to 1.02 of a real pass on five seeds.

As second reader, that model found no assertion weakened in `test_hubs_in_two_modes.py`, which is stricter, or in `test_formats.py`, `test_limits.py` and `test_hurrying.py`.

## What did not pay

| Tried | Result |
|---|---|
| Ratios and growth in one loop, 16 entries at a time | 4 to 20% slower: the growth waits for each division |
| No prefetching of stations' rows; 24 entries ahead, into the first cache; only the rows and not the counts | All within 1% on B |
| Squaring a fresh row's first step, to spare an inner step | Within the noise |
| Parquet with larger pages or batches, zstd at -1 and -20, LZ4 | 0.19 to 0.29 s for 0.22, in files up to 30% larger |

Not built: starting the cards from last week's rows. It would spare about half of the first pass, but reading, sending and matching 37 million rows costs more than that unless the nodes keep them.
The cold search and the command's imports were left as they are.
