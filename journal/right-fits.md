# Fits that never stopped, stopped early or diverged

Each earlier repair had been found on one shape and broken another. So `benchmarks/suite.py` came first: seeded tensors of many kinds, each fit judged by 200 more passes from its result and from the planted model.
Most of these faults were reported, and it found the last two.

| Fault | Cause | Repair | Before, and after |
|---|---|---|---|
| Rank 1, and a table of one pattern, never stopped | Gains were ratios to a gain of zero, so rounding was an endless pace | The gauge's null model is raised by 1e-4 of each slice's size, which gives every group a floor of its own | 3,000 exchanges; 4, and 4 to 20 |
| That table ended at a fit of −0.2 to −0.3 in 2 of 16 seeds, once rows were solved closely | The spring yields by an entry's size. So a mini-batch that was merely larger than its share bent the replica's columns by several per cent | The average is compared with the center at the same sum, for each component | 0 of 16 |
| Overlapping patterns had 2.4 to 2.7% to gain | Riders' rows were not solved: see below | | 0.3 to 0.9% |
| `gaussian` diverged on ranges | A block that hardly holds a component proposes moves of 1e10 for it, rightly, with a weight of 1e-34. The merge gave every block 1e-9 more, to have an inverse | That weight goes to the center | Rollbacks; 0.942 in 11 exchanges |
| `huber` diverged on a few busy riders | Mini-batches of quiet riders moved a component that they do not hold, and a busy rider was then fitted to it | No more local steps than the heaviest slice leaves room for | A fit of −779 after one step; no rollback |
| `negative-binomial` at rank 1 swung for ever | The momentum was dropped only at a rise of 2%, meant for drawn zeros, though a dense block draws none | The tight limit applies wherever no zeros are drawn | 4 of 4 wrong; 16 to 38 exchanges |
| `gamma` at rank 1 diverged | All modes took whole steps at once, which is safe only near EM | A dense block shares the step among its modes, as `beta` did | 4 of 8; 0 of 8 |

## A rider's row

Where patterns overlap, EM moves a row by about the gain for each count, 0.03 here against 2 on transit data. A visit ended after one step, since that step was small. Momentum carried only the shared rows, but the stopping rule divided all gains by its stride.

| Change, each on top of the last | The audit's gain | Short of EM from the planted model |
|---|---|---|
| None | 2.4 to 2.7% | 2.5% |
| Raise only entries that would grow. The old floor raised all, which shifted the optimum, and was our first suspect | 2.4% | |
| Tolerances times the square root of the gain for each count | 0.9 to 1.0% | 2.5% |
| Barzilai and Borwein's step lengths | 0.6% | 2.4% |
| (With the faster training, on three seeds and 30 steps a visit) | 1.0 to 1.4% | 1.7 to 2.7% |
| A third of that tolerance | 0.3 to 0.5% | 0.4 to 0.8% |

We first blamed the shortfall on the search, which had just changed. The last row showed that it was the rows. After a step of x at a rate of g, x² / g is left, and that must be small beside g. So the tolerance goes with g itself, which is what is kept.
Transit data has g above 1, and pays nothing.

## What the suite still finds

See [Convergence](../docs/convergence.md#the-suite). Lower momentum did not help those fits, nor did watching single slices under the other losses: `poisson-log` at rank 1 then never stopped.

Its own audit had a hole. Under losses other than Poisson the passes have momentum and no restart, so at rank 1 they could diverge, and a gain of less than nothing passed. It now takes the better of a run with and one without.

**The bike trips fail the audit's 512ths, and did before.** A 512th there is one or two bikes. From 24 searched starts, the worst gained over 25% in 6 fits at `56597c8` (at most 73%), and in 8 now (103%), with at most 0.5% overall. Three seeds had hidden that.
With the groups' limit at 5%, 4 failed, in half as many exchanges again. No pace shows these gains coming.

## The rank-1 faults were a biased merge

At 3c045e6 ten of 156 fits were wrong, mostly at rank 1, and we had blamed the stopping rule. But 200 exchanges left the same 0.17% to gain as 20 did, and the same 360% on one slice: the center rested beside the optimum.
There only the sum of the blocks' gradients vanishes. So a block's move, times its weight in the merge, must give its gradient back. Each block divided by a row's own curvature, and was weighed by one number a component.

| Change, each on top of the last | The worst slice's further gain |
|---|---|
| None: `negative-binomial`, `gamma` and `poisson-log` at rank 1, after 200 exchanges | 49 to 685% |
| Weights for each entry (multiplicative steps) or row (Newton's), and whole-block steps at the end where no zeros are drawn | At most 0.3% |
| The gauge watches small groups where no zeros are drawn, which used never to stop | `poisson-log`: from 53% after 20 exchanges to 0.05% at its stop |
| `rayleigh` swung, slowly and ever wider. Slices and shared rows corrected the same error at once, twice over in all. A dense block now weighs its cells again after the refit. | From 20% to 0.06%, and at most 38 exchanges in place of 273 |
| `beta` on a 2×2 grid: a step that the limit on growth cuts short weighs as much more | From 49–283% to 0.1% |

We first suspected the square root in Rayleigh's step. Making it linear did not stop the swing.
The price: a multiplicative proposal is twice as large, and a dense pass weighs its cells twice. On sparse tensors of 0.3 million nonzeros, in two seeds and with the new search, `beta` gained 1.0% and `poisson-log` 0.5%, and two others did not move.
The merge by one weight a component is gone, and so is the guard against runaway slices in dense blocks, which the suite does not miss.

The faint and the overlapping patterns were the search's: see [what each part earns](contrast-and-ablations.md).
