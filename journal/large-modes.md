# Tensors with several large modes

ALTO's CP-APR was twice as fast as we were on such tensors, in a seventh of the memory. The inputs below are `wide-two`
(100,000 × 60,000 × 24) and `wide-three` (120,000 × 90,000 × 60,000) of `benchmarks/tensors.py`, with 3 million nonzeros, at rank 24.
The whole commands are in [the earlier figures](earlier-figures.md#against-other-programs). The figures here come from a busy
machine, so they are CPU times or alternating runs.

## The cause

`wide-three` has 21 MB of nonzeros and 14 MB of shared rows. Each of 8 blocks had 2.5 nonzeros for each shared row, and held, swept and
sent about 20 copies of those rows. Each of 8 searchers annealed a whole model alone. On `wide-two` that took 28.6 s and 1.66 GB, with 23.7 s in
the search, and 776 MB went through sockets in 9 exchanges. No other grid helps: 2 × 2 × 2 leaves each block 135,000 rows in place of 165,000.

The limit is the pass. One core takes 32 to 34 ns a nonzero on these tensors, so 8 would take 13 ms. A trial visits 46 million nonzeros, mostly at
twice the rank, and training takes 9 to 36 passes: about 0.3 s and 0.1 to 0.5 s. One model with its counts is 50 MB.

## What was done, and what each gave

| Change | Measured on | Before | After |
|---|---|---|---|
| A host's nodes share one block, with threads | `wide-two`, resident memory of all processes | 1,660 MB | 625 MB |
| One mini-batch a pass | Exchanges from the same trial, `wide-two` and `wide-three` | 79 and 92 | 9 and 9 |
| | Their fits | 0.18938 and 0.12480 | 0.18911 and 0.12478 |
| Native sweeps over whole factors, and no running average for one mini-batch | `wide-three`, time outside the visits to slices, for each exchange | 96 ms | 52 ms |
| A trial on 8 threads costs 8 times as much of the budget | `wide-two`, trials | 22 | 3 |
| | Its fit, with the single mini-batch as well | 0.18970 | 0.18928 |
| The score's logarithms in vectors | A tall block with 12,000 stations, ns a nonzero | 9.9 to 11.7 | 4.9 to 5.4 |

**Blocks.** A block gets as many of a host's cores as give it 32 nonzeros for each shared row, if its shared rows exceed 2 MB. The choice follows the
survey, since the nodes start before anything is read. The other nodes still read input and keep copies. Tall tensors keep one thread, and
their pass is unchanged (15.5 and 15.2 ns a nonzero).

**Mini-batches** make a lone block's replica imprecise, so the controller halves its step again and again. With no other block to spare exchanges for,
plain EM with momentum gets as far. Four times as many mini-batches took 87 and 46 exchanges. After the stop, 200 more synchronous passes gained 0.21% and 0.07%; groups of slices were not checked.

**The search** gains little here. On `wide-two`, training from random rows ends at 0.1882, from one trial at 0.1889 to 0.1894, and from 22 at 0.1897. On 20
million nonzeros, a memory four times as long cost twice the time and gave the same fit (0.15702 and 0.15696), so it stays capped.

**The score** keeps its accuracy by adding exponents apart from the mantissas' logarithms. On 5.9 million nonzeros it differs from the sum in float64 by 2e-11.

## How threads add to the same counts

CPU time a nonzero with 8 threads, as the median of 15 alternating passes:

| | `wide-two` | `wide-three` |
|---|---|---|
| One thread alone | 41 ns | 49 ns |
| No counts at all, as in a refit | 41 | 51 |
| A lock in each row, in the sign of its first count | 71 | 105 |
| **Queues for 64 stripes of rows, one lock for 16 additions** | 71 | 109 |
| The same with 32 stripes and 32 additions | 72 | 105 |
| Those, fetching rows only when a queue is emptied | 86 | 137 |

The guess that the atomic instructions were the cost was wrong: sixteen times fewer gained nothing. The likely cost is that rows move between
the cores' caches. The queues stayed because a hot row takes its lock less often, and they need no trick with signs.

Adding without locks took 38 and 57 ns in one run, but it loses counts, and most from the busiest rows. A copy of the counts for each thread was not built:
it would add 230 MB to a trial on `wide-three`, to be summed after every 400,000 nonzeros.

## What it costs, and what is left

- A pass on 8 threads is only 2 to 3 times as fast as on one, and so over twice its limit. Sorting the nonzeros by each mode would let a thread own its rows,
  for 12 more bytes a nonzero and mode.
- With one block there is no other worker's memory to resume from, so losing its node goes back to the latest version.
- With so few trials the seed matters more. On 20 million nonzeros a whole fit ended at 0.1558, where another seed's single trial led to 0.1570.
  On `three-large`, 12 trials in 2 blocks gave 0.1706 and 0.1704, and 43 in 8 blocks 0.1704, for twice the CPU time.
- Sums are taken in no fixed order, so runs with one seed differ by rounding.
- Other losses, and one-core machines, still keep a replica on every node. Sparse proposals were not tried.

## The peers' settings

ALTO was built with GCC and OpenBLAS for this processor, in float32 with 64-bit indices, specialised for ranks 24 and 32, and computing products on the fly. Its kappa was
lowered to 1e-6, subnormal numbers were flushed (31 s in one run before, 22 to 27 s after), and a call to its own export was added, since it writes no model. 100 iterations with one inner step fit better than 50 with two:
0.1859 against 0.1843, and 0.1224 against 0.1222. SPLATT had 32-bit indices, float64 and `--csf all`. Both are timed without writing their models.
