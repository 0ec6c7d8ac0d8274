# The kernel and the export

**The problem.** Once a dataset opens quickly, a refresh is mostly what lies between open blocks and exported files. We profiled that part on four nodes of one core each, with 332 million nonzeros and 12,000 stations.

| CPU seconds of a node | Cold | Warm |
|---|---|---|
| The search, or the warm start's check | 3.2 | 5.3 |
| Training | 9.1 | 6.8: 3.0 and 1.8 in two passes, and 1.5 in the last refit |
| Saving | 0.4 | 0.4 |
| The export | 1.9 | 2.0 |

All figures here are from a Xeon (Emerald Rapids) whose other cores were overloaded. Differences under 10% are noise unless the runs alternated. They are from four cores, unless the text says otherwise.

## The warm start's check

We expected the kernel to lead, but the check cost nearly as much as training. It divided 64 million nonzeros among the earlier patterns thoroughly, with standard errors and [a search for new patterns](new-patterns.md). Nothing read those figures any more, since the client divides [the kept sums](sums-in-results.md) itself.

That division took 0.47 of 0.61 s on 2 million nonzeros. It is now in `experiments/free_components.py`. What is left is one quick division of 16 million nonzeros, which takes about 0.3 s on each of two nodes.

## The kernel

**The limit.** At rank 32 a nonzero reads three shared rows, which are six cache lines, and adds to as many. A test program gave about 6 ns for the reading, 8.7 ns for the adding, and 2.7 ns for each inner step. With only 64 stations a pass of one step still took 12.3 ns of 17.2, so misses of the cache are not the main cost.

| A counting pass of one step, in the test program | ns a nonzero |
|---|---|
| As it was | 17.2 (22.4 with AVX2) |
| Shared rows in bfloat16 | 16.0 |
| One table for the products of the small modes | No gain |
| Both, with offsets worked out ahead (chosen) | 15.0 (17.5 with AVX2) |
| Huge pages | About 2% less |
| Several copies of the fares' counts | No gain |

The offsets are decoded for 512 entries at a time. Stored keys of 32 bits would take 4 more bytes a nonzero.

Inner steps matter as much. A card takes 3.7 from an even row, 2.8 from the sum of its entries' products, and 1.8 from last week's row. In the last refit, 95% of the entries belong to cards with at most eight components, so that refit works in those alone.

| The product, ns a nonzero, before and after | First pass | Later pass | Last refit |
|---|---|---|---|
| Raw taps, AVX-512 | 27.8, 22.7 | 18.2, 17.0 | 15.5, 12.9 |
| Raw taps, AVX2 | 34.5, 30.3 | 23.5, 21.1 | 18.7, 16.7 |
| Riders on lines, AVX-512 | 30.4, 26.4 | 21.9, 17.9 | 16.8, 15.2 |
| Riders on lines, AVX2 | 36.6, 31.6 | 28.4, 25.0 | 19.1, 19.9 |

Commuters have long runs at one station, and gained little or nothing from the tables (20.0 to 18.9, and 13.0 to 13.6). Such blocks keep the old loop. Their last refit fell from 11.9 to 9.4 ns with AVX-512, and not with AVX2.

**A second look at AVX2.** On 32 cores of an EPYC without AVX-512, the changes above had shortened training by only a tenth. So we forced that path on the Xeon, and alternated the builds 39 times.

| Change | Time, as a part of the earlier one |
|---|---|
| The last refit narrows each product as it is made, and never stores it whole (kept) | 0.86 of that refit; 0.87 with AVX-512; 0.81 to 0.92 at ranks 16 and 64 |
| Fewer instructions for addresses | 0.99 to 1.03 |
| Prefetching into the first-level cache, in four ways | 0.95 to 1.06, so not kept |
| Skipping a card's empty vectors | Not built, since a card uses 2.9 to 3.8 of its four |

The EPYC's nodes also waited 0.9 s for the slowest. The blocks do not seem to be the cause: among 32 processes on the Xeon, 30 trained within 5% of their mean. Evening out the cores' speeds would mean handing slices over within a pass, which is not built.

**Rounding may not hide a gain.** Rows are rounded only in counting passes, and only where the model gains at least 0.25 nats a count. Scores use the unrounded rows. In the search's trials bfloat16 saved 4% and changed a fragile fit, so they do without.

| Input | Fit without and with these changes | 200 more passes gain: overall, worst 512th, quietest tenth |
|---|---|---|
| Raw taps | 0.307387, 0.307389 | 0.10%, 0.4%, 0.06% |
| Neighbourhoods | 0.328710, 0.328710 | 0.13%, 0.4%, 0.04% |
| Lines | 0.322997, 0.322998 | 0.11%, 1.5%, 0.02% |

Those tensors are small enough to audit, and at that size a whole fit was no quicker.

## Last week's private rows

A cache of its own would have to be filled, bounded, and reached by an erasure. But the earlier job's saved version already holds those rows, on the nodes that own the same labels. So a warm start reads them from its own disk, if that job is still there and was cut in the same way. A missing or damaged file costs only time, and there is no new copy to erase.

On two nodes with 64 million nonzeros each, training fell from 2.11 and 2.21 CPU seconds to 1.76 and 1.79, and from seven exchanges to five. Reading the rows took 0.09 s. The fit went from 0.405324 to 0.405331.

With enough nonzeros for each shared row, a warm start is one whole pass and the last refit. We did not replace that pass by a sample, whose noise of 0.25% is more than the pass gains.

## The export

We guessed that the nodes' rendering was the limit. In a warm export it was the client, which compared the two results' sums.

| Change | Seconds |
|---|---|
| Finer tables only when they are asked for, and a native fit of the dispersion | The comparison: 1.1 to 0.6 |
| Sums written without column statistics | 0.33 to 0.15 |
| The nodes are listed once | Not timed |
| Tiled columns, or larger batches for the writer | No gain |
| The fastest level of zstd | Files 30% larger, so not kept |

Rendering takes 0.71 s for a million cards, of which Arrow's writer takes 0.48. A writer of our own would make files about 12% larger.

The export still begins after the save has been committed. To render beside the save, the client would need a manifest that is not yet committed. We estimate that it would gain 0.3 to 0.5 s, and have not built it.
