# Late blocks under every loss, and the period

## The problem

Only Poisson could seal a step without a block, since only counts could be kept up by differences. Under any other loss, one worker at a twentieth of its speed made training twenty times as long.

Figures are single fits in one process on virtual time, of the suite's small tensors in eight blocks, with one block 20 times slower. A **time** is over that of the same fit if every step waits.
"Transit" is three `neighbourhoods` tensors of 3 to 4.5 million nonzeros at rank 32, in 8 to 20 blocks, of which a tenth to an eighth are slow.

## What takes a late block's place

| Option | Verdict |
|---|---|
| Nothing: merge the others | Not built. Each block's gradient stays large at the optimum, so the fit would rest elsewhere. |
| The others carry its gradient, as control variates that sum to zero | Not built. It needs no state at the owners. But a constant force drives a fading entry below zero, and clipping that breaks the sum for good. |
| Its worker sends a cheap stand-in at every step | Not built. The slow machine would still pace every exchange. |
| Workers send differences of weighted rows, as for counts | Not built. Weights span 60 orders of magnitude, which float32 differences do not survive. |
| **Owners and relays keep each block's latest part, and add them up afresh** (`terms.py`) | Built. They held all parts during a step anyway, so it costs one more copy of each. With nobody late, the sums are as before. |

We expected standing proposals to gain nothing, since they pin the center: with a part f of the work late, it gets about 1/f plain steps for each slow pass, and momentum gives up to 20.
That was wrong, probably because private rows, which take one step a visit, limit these fits as much.

| Loss | Time | Fit | The slow block's own gain |
|---|---|---|---|
| `gaussian` | 0.10 | −0.03% | +0.09% |
| `huber` | 0.27 | −0.01% | +0.01% |
| `negative-binomial` | 0.31 | −0.03% | −0.01% |
| `beta` | 0.18 | −0.05% | −0.70% |
| `bernoulli-odds` | 0.22 | −0.02% | −0.02% |
| `gamma` | 0.23 | −0.01% | −0.02% |
| `poisson-log` | 0.20 | −0.01% | −0.30% |
| `bernoulli-logit` | 0.24 | 0.00% | −0.37% |

Those are of the first version. At four times slower the times were 0.16 to 0.50. A fit of four or five exchanges gains a quarter at most, since two refits and two passes remain.
Before the last change to the groups' pace, 39 of the suite's cases with such a block all passed their audits, at most 0.19% short (one seed).

- The log links' tilts sum to zero only if every block takes part in every step. A proposal now includes its tilt, as in asynchronous ADMM, so the sum restores itself.
- Where blocks share the slices, times were 0.67 to **1.9**. So those grids still wait.
- A late block has no momentum. With it, a set of fits that takes seconds did not end within 150 s.

## A held center looks like rest

This was [a wrong answer of the release](bugs/a-late-block-made-a-creeping-fit-seem-converged.md). "Creeping" is Poisson on overlapping patterns, where `sync` takes 50 to 170 exchanges.

| Rule | Transit: time | Creeping: time | Creeping: fit |
|---|---|---|---|
| Every step counts with its whole stride | 0.3 to 0.55 | 0.03 to 1.6 | **Up to 1.7% lower** |
| No travel counts once the late blocks' pull undoes a step | 0.5 to 1.0 | 1.3 to 1.5 | −0.04% |
| The others start ahead by as much as the late are behind (`experiments/leading_late_blocks.py`) | 0.3 to 0.55, and 0.01% more fit | 0.2 to 3 | **57% lower** once; up to 1.3% with a guard |
| **Such steps count as plain ones, a late gauge is booked to the past, and a creeping fit waits** | 0.4 to 0.55 | 0.74 to 1.25 | Within 0.02% |

- The lead is exact for alike blocks. But a small block has directions of its own, and its stale step is amplified there. The prototype for the other losses, whose stand-ins followed the center by 0.7 of its move, saved up to a third of the slow passes, and was dropped for the same risk.
- Only the overall pace is counted so. The groups' swings, over so little travel, cost a slow pass more.
- A late gauge brings gains that were made long ago. Taken for today's, they kept two stragglers' fits going for a slow pass or two more.
- A held center's exchanges gain nothing, so the others now wait once f times the missed steps passes 0.75. With 0.9, that took `beta` from 155 exchanges to 96, and `gamma` from 214 to 136.

Under the losses without a closed form, [that was not enough](bugs/a-late-block-ends-a-dense-table-short.md). Once such a fit seems to rest beside a late block, every step waits, and the rest must show again. `huber` also waits while its threshold falls. Both rules add to the times above, which were not measured again.
That entry has a tester's run on eight real nodes. In one process, [`gamma` can still end short](bugs/gamma-converges-short-beside-late-blocks.md).

## A brief first pass

A straggler cost Poisson two passes and the last refit. The first pass only lets the center be made anew, so a late block is now told to propose what it has, and makes a whole pass from the next center.

| Transit | Time | Fit beside `sync` | The slow block's own gain |
|---|---|---|---|
| Whole first pass | 0.41 to 0.57 | +0.01 to +0.04% | −0.04 to −0.17% |
| Cut short | 0.32 to 0.42 | −0.01 to +0.03% | **−0.15 to −0.67%** |

The last column is the price: the shared rows have learnt less of that block's own noise. It is largest with the fewest riders a station, 33, so below 32 the pass stays whole.

## The period

Exchanges to rest, on equal workers:

| Passes in a period | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Poisson, transit | 9, 6, 6 | 6, 6, 8 | 9, 6, 7 | |
| Poisson, creeping | 51 | 46 | 49 | 49 |
| `gaussian` | 37 | Over 200 | 63, and 0.7% lower | Over 200 |
| `huber` | 11 | 11 | 11 | 11 |
| `negative-binomial` | 13 | 10 | 12 | 11 |
| `beta` | 32, 17 | 45, 17 | 19, 16 | 43, 16 |
| `bernoulli-odds` | 18, 44 | 10, 29 | 12, 22 | 14, 18 |
| `gamma`, `rayleigh` | 60, 81 | 37, 44 | 35, 29 | 29, 23 |

**For Poisson no period beyond a pass helps, however dear an exchange is:** after the search, a block knows nothing that a second pass would find.
So only the multiplicative steps take 2 or 4 passes, from where that breaks even (`periods.py`). Eight lost up to 0.4% of fit.

Poisson adapts the other way. Shares, looks and estimates each spend an exchange to save part of a pass, so they end once an exchange is measured to outlast what they save.
Both rules follow from counts of exchanges. Neither was timed on a cluster.

## A second reading

By a model that did not write the change.

**More fits.** One block of eight was 30 times slower; or two, 4 and 25 times; or four, 2.6 to 40 times. That found [a wrong "converged" under `huber`](bugs/hubers-threshold-fell-without-a-late-block.md), and [one under two other losses](bugs/a-late-block-ends-a-dense-table-short.md).
Otherwise, cold and warm, about 60 fits ended at most 0.17% lower, and a slow block's own gain at most 0.96%. With unknown cells, L-BFGS gained at most 0.14% more on 20 such fits.
On real nodes in two zones, with a late block, six kills of relays under three losses broke no promise.

| Changed check | Verdict |
|---|---|
| `a_doubled_exchange` in the simulator | As strict: the same exchange counts twice, and the same rule must name it. |
| The replay in `faults/checker/center.py` | Sound, but no bug had been planted in a standing proposal. `faults/test_late_blocks.py` now doubles one, and drops one of its modes. An error in `combine` itself is left to `test_merging.py`. |
| `averaging_starts...`, and the relays' paths in `test_steps.py` | They follow the changes, and are as strict. |
| `hubers_loss_may_only_double...` | Rightly deleted with the excuse that it tested. The general test of divergence remains. |

**The long fault test,** on 8 nodes with seed 90817 and `--stall-limit 5`, broke one rule: "training starts from the search's winner".
A `poisson-log` job had spent the search's quarter of its 8 s on loading, so its trials were dropped, as the manual says. The rule was wrong. It now allows no winner only under a log link, once that quarter has passed by the record's own times.
The same record was checked again for it; the run was not repeated. Another model read that change, and found it as narrow as the manual. The run met no standing proposal and no relay, so only the short tests cover those.
