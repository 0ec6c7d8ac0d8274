# A quicker refresh, and one whole pass for a cold fit

**The problem.** On 32 vCPUs the weekly refresh took 26 s, where the aim is a seventh of `6a687fa`'s cold fit, about 17. Of that, the add's write took 2.8, opening 5.8 and training 8.3.
The tidy tensor trained for as long as under `6a687fa`, in 10 exchanges for 8.

**Both aims are still missed:** the refresh takes 24 to 25 s, and the tidy fit 0.76 to 0.78 of `6a687fa`'s time against 0.7.

## At full size

`benchmarks/refresh.py DIR --spans` and `raw_taps.py DIR tidy` at `9278b241`, on 32 vCPUs of an EPYC without AVX-512. Totals were exact, and the tidy fits within 0.06% of `6a687fa`'s and never below.
The refresh's earlier figures are from another VM, on which `6a687fa` took 33 to 35 s for the tidy fit, against 36 to 39 here.

| Refresh | Whole | Add (shuffle, write) | Drop | Open | Build | Search | Train | Save | Export |
|---|---|---|---|---|---|---|---|---|---|
| [At `535f26b`](raw-taps-on-one-machine.md), medians | 26.8 | 7.2 (3.5, 2.8) | 0.6 | 5.9 | 0.9 | 0.7 | 8.3 | 0.8 | 1.4 |
| 1 | 24.7 | 6.5 (2.9, 2.7) | 0.7 | 4.2 | 0.8 | 0.7 | 8.1 | 0.9 | 1.7 |
| 2 | 25.3 | 7.6 (3.2, 3.5) | 0.6 | 4.7 | 0.8 | 0.7 | 7.4 | 0.9 | 1.5 |
| 3 | 23.6 | 6.9 (3.0, 3.0) | 0.6 | 4.1 | 0.8 | 0.7 | 7.1 | 0.9 | 1.6 |

| Tidy, seeds 1 to 3 | Whole | Train | Exchanges |
|---|---|---|---|
| `6a687fa` | 38.7, 36.1, 35.7 | 9.3, 9.2, 9.1 | 8 |
| `9278b241` | 29.5, 28.3, 27.0 | 9.6, 9.4, 9.0 | 9 |

We had projected 17 s from two nodes. That run came last, and showed what two nodes cannot:

- The add's write takes 1.5 to 1.9 s of a processor and 2.7 to 3.5 of the clock, while 4.7 GB go to one disk. So its gain in computing bought nothing.
- A node trains for 5.8 to 7.0 s, and waits 1.1 for the slowest. The first pass takes 4.0 s, which is 43 ns a nonzero and 1.4 times the Xeon's. The kernel was never profiled on that processor, and its changes were not timed alone there.
- The tidy fit gained nothing in training. Its nine exchanges suggest three whole passes and no estimate, because it skipped the share of a half. **That skip was then removed, which was not timed at full size.**
- A cold fit of the raw taps rests after one whole pass, so it has nothing to estimate.

## On two nodes

The other figures are single runs on two nodes of a shared Xeon, each with one node's part of the full size: 93 million rows of 1.2 million cards.
That machine's speed varied by a third, so only neighbouring figures compare. Limits are computed.

| Change | Before, s | After | Limit |
|---|---|---|---|
| Opening events as keys | 5.3 | 2.85 | About 1: three look-ups, three tallies and a sort for each row, and 650 MB of fresh pages |
| The add's write: rows are placed while still packed, a sort of hashes rules out equal rows, and days are tallied natively | 1.85 | 1.37 | About 0.6, half of it the saving |
| The kernel's addresses and maxima, with AVX2: a first pass, in ns a nonzero | 42 | 37 | About 25 at 3.8 inner steps |
| The same on the tidy tensor; its last refit | 34; 19 | 29; 15 | |
| A cold fit estimates its later passes: tidy, with 750 stations | 6.32 | 5.28 | One fresh pass and the refit: 2.9 |
| And goes from a quarter of the cards straight to all (since removed) | 5.28 | 4.98 | |
| Estimates on a sixteenth where that has enough cards, not an eighth | 4.98 | 4.67 | |
| Gauges on at most 2^26 nonzeros, scaled here to 2^22 | 4.67 | 4.11, of which about 0.2 is the machine | |
| Counting a block's values natively, for the saturated loss | 0.18 | 0.05 | |
| `dataset add --drop-before` | 0.9 for the drop's command, nearly all imports | None | |

## Events as keys

The general opening unpacked a tile into records, unpacked those into rows of 64 bits, and sorted positions. But a row that counts 1 is only its cell, and a cell usually has under 32 bits.
So each file gets a table from its codes to their bits of a key, in which a row that is left out is all ones. Keys go from the packed columns to their card, and through the sorting network with nothing to carry.
Hours and fares are tallied in one joint table, and the weeks' cards are merged by their hashes, in which order they lie. The block is the same to the byte, which a test demands.

Half of what is left is outside that loop: unpacking and hashing the cards of eight files, reading, and checksums. Datasets with a column of values, binary losses and cards of over 65,536 rows go the general way.
Files do too, since they must count equal rows. That would need a second sort, and we estimated the gain at 2% of a cold fit.

## Why ten exchanges

Two of them are looks, which only gauge. The passes were the same as before: five on shares, two whole ones and the refit. The second whole pass is there to show rest, as a warm fit's is, so it can be [estimated](the-weekly-phases.md#estimated-passes) too.

| Tidy, 2.5 million cards at 750 stations | Fit |
|---|---|
| Two whole passes | 0.414365 |
| One, and an estimate | 0.414360 |
| From a quarter straight to all, and three estimates | 0.414341 |
| From an eighth straight to all, and an estimate | 0.414255 |

On raw taps, which were not tuned on, training went from 6.6 s to 5.2, and the fit from 0.403743 to 0.403755.

A cold fit moves twenty times as far in its first whole pass as a warm one, so the first estimate has more noise: it gained 81 millionths where a real pass gained 126. That could pass for rest, so a cold fit never rests on its first estimate.

A second tidy tensor, of 2 million cards at 1,200 stations, is further from rest after its shares:

| Largest share | Estimates up to this multiple of the limit | Whole passes | Seconds | Fit |
|---|---|---|---|---|
| A quarter | 5 | 4 | 6.5 | 0.38980 |
| A quarter | 30, and six of them | 1 | 4.5 | 0.38949 |
| A half | 5 | 3 | 5.8 | 0.38984 |
| **A half** | **10** (run with 20, and it stayed under 7) | 1 | 4.5 | 0.38962 |

There the second estimate lost 77 millionths where a real pass gained 196. Both count as rest, but estimates could hide a pace of about one and a half times the limit.

Under a mask it is the observed counts that are estimated, and they are completed afterwards. Before, a mask ruled estimates out.

`benchmarks/audit.py` made 200 more passes from cold fits of 460,000 cards at 160 stations. At that size the first kind is too far from rest to be given estimates, so the guard was raised to 100 times the limit for all, which makes the test harder.

| Kind | Overall, % (limit 1) | Worst 512th (25) | Quietest tenth (25) |
|---|---|---|---|
| `neighbourhoods` | 0.004 | 0.06 | 0.005 |
| `lines` | 0.002 | 0.06 | 0.001 |
| `stand-in` | 0.023 | 1.7 | -0.05 |

## What did not pay, or was not built

| | Why |
|---|---|
| Blaming the kernel on the cache | With 512 stations in place of 12,000, a pass took as long on the Xeon. The listing showed the cause: with AVX2, two or three instructions for each vector's address. |
| Overshooting from a row's first inner step | 3% of a warm fit's kernel, but it changes every search. Dropped. |
| Narrowing a card's row to its four largest components, which hold 99.6% | Not built. Picking them out costs about one dense step, and only 1.8 would follow it. |
| One table for the products of hours and fares | Not built. With its counts it takes 386 kB, and two threads of a Zen 3 share 512. |
| A warm fit without a whole pass | Not built. It would save about a tenth of training, and the margins would no longer be the data's. |
| The search | A trial takes 0.2 to 0.45 s, mostly in the kernel, and there are three in a row. Left as it is. |
| The commands' imports | 0.7 s, spread over Typer, NumPy, Arrow and our own modules, with no part over 0.12 |

## A slow keeper

On 16 machines, one slow machine's third copies held an add for the full 10 s that a commit allowed. Now, once half of the nodes have their copies, the rest get as long again, and at least a second. The repair makes what lacks.
That was tested only in the simulator.

Two of the 16 also took a third more copies than the mean, and two a third less. In the group of four, one of the four triples has gaps with a common factor, and [is avoided](zones.md). Evening the load would let every fifth machine take a file, so it stays.
A slow machine's own range still holds up an add: it wrote for 56 s, where most took under 27.

## A second reading

A model that did not write these changes audited cold fits of its own generator, through the command: 17 to 39 million nonzeros, at ranks 8 to 16. These seven ended on estimates, or were killed in one.
It found [one fault](bugs/a-busy-card-in-the-sample.md). The audits are from before that was mended.

| Tensor | Overall, % (limit 1) | Worst 512th (25) | Fit against `6a687fa`, % |
|---|---|---|---|
| 6 patterns at rank 16 | 0.075 | 0.8 | +0.02 |
| The same kind, with the coordinator killed at the second estimate | 0.071 | 0.6 | +0.03 |
| The same kind at rank 12, with a quarter of station-hours masked | 0.148 | 1.4 | It has no masks |
| 60 patterns at rank 8 | 0.050 | 0.3 | +0.01 |
| Weak patterns | 0.095 | 0.3 | 0.00 |
| Very uneven cards | 0.009 | 0.03 | 0.00 |
| 45,000 long cards | 0.046 | 0.7 | -0.02 |

- With the guard at 300 times the limit, 50 small fits ended on an estimate. The worst gained 0.14% overall and 2.3% on a 512th, and the lowest fit was 0.13% below that of whole passes.
- 120 fits of 40 odd datasets had DuckDB's nonzeros and totals, and the loss that NumPy gave on its cells.
- The kernel's counts were within 4 millionths of NumPy's at 4, 8 and 16 lanes, on 120 shapes at ranks up to 256.
- Under 18 masks on the slices, searched fits were within 0.07% of fits begun from the truth.
- `stored_support.py` and the change to `sampled_part` in `test_long_passes.py` weaken nothing. The new test of cold fits lets a masked one go back to whole passes, but still demands an estimate and the same fit.

## A second attempt, which gained nothing

`benchmarks/refresh.py` now drops the old week within its add. At `df750555`, on 32 vCPUs of an EPYC, a refresh then took 22.9 s, and 23.4 under `perf`. Totals were exact. That spares a command's start, and the product is no quicker.

| Whole | Add (shuffle, write) | Open | Build | Search | Train | Save | Export |
|---|---|---|---|---|---|---|---|
| 22.9 | 7.1 (3.2, 3.0) | 4.3 | 0.8 | 0.7 | 6.8 | 0.9 | 1.6 |
| 23.4 | 7.0 (3.1, 3.0) | 4.8 | 0.8 | 0.7 | 6.6 | 0.8 | 1.6 |

That was the first profile of the kernel on this processor. In seconds a node, `gather` takes 1.8, the first pass's inner steps 1.2, `scatter` 0.9, and the last refit's steps with the score 0.85.
On the Xeon, with 1,500 stations, `gather` takes no longer than the inner steps. So the stations' rows and counts may be missing the EPYC's cache, which is the next thing to try.
Even a kernel that cost nothing would leave about 18 s, so the aim also needs a window that stays open from week to week.

The trials below ran on a crowded Xeon.

| Tried | Before | After |
|---|---|---|
| Ratios and growth 64 entries at a time, to keep products in the first cache (`experiments/growth_by_64_entries.patch`): ns a nonzero with AVX2 at ranks 32 and 48, and with AVX-512 | 41.5, 58.6, 32.5 | 40.4, 59.5, 33.2 |
| `anomalies` looks each code up once (`experiments/margin_codes_looked_up_once.patch`): seconds for 47 million taps on 4 nodes | 3.3 to 3.8 | 3.5, 3.4 |
| `verify` takes 2^15 cells at once, for 2^18 | 5.8 to 6.6 | 6.4, 5.7 |
| `sync_file_range` and one `fsync`, in place of one each 512 kB: seconds for 32 writers of 24 MB, outside the product | 0.76, 0.80 | 0.62, 0.68 |

The last was not built, since it doubles the data behind which the ledger's own sync can wait.

### Small fits

With 3 million nonzeros on 8 of those vCPUs, twelve seeds in turn took a mean of 2.30 s (2.02 to 2.55), against 2.12 (1.80 to 2.41) for `6a687fa`. That is 1.09, and still a miss. The search took 1.08 s against 0.93.
Three seeds cannot tell this, since the number of generations varies by chance. The kernel is not the cause on the Xeon, where it takes 0.82 to 0.90 of its old time.

One cause is new since that release. At `df750555`, `giants_in` looks for hubs anew for every excerpt that is cut from a block, and that took 9% of the search's samples on five nodes. Once for each block would do.
