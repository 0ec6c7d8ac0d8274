# Ending on the last refit, and what a share cannot do

At full size a cold fit took 9 or 10 exchanges and a warm one 6 or 7. The targets were 6 and 3. This follows [fewer passes](fewer-passes.md).
Fits are at rank 32 on `neighbourhoods`, in one process (`tests/model/inprocess.py`), one run each from one start a tensor. All four tensors were tuned on.

| Tensor | Riders × stations | Blocks |
|---|---|---|
| F | 40,000,000 × 12,000 | 32 |
| A | 4,000,000 × 1,200, with as many riders a station | 20 |
| B | 5,000,000 × 12,000 | 20 |
| S | 40,000 × 1,200 | 20 |

| F, cold | Exchanges | Passes | Processor seconds | Fit |
|---|---|---|---|---|
| `3c045e6` | 9 | 5.9 | 285 | 0.30624 |
| As kept | 8 | 4.0 | 167 | 0.30616 |
| As kept, with whole passes only, as small blocks take them | 6 | 6 | 237 | 0.30596 |

The seconds are from a shared machine, where one pass took 32 to 46 of them, and hold about 20 for first touching the input.

## The least number of whole passes

**For the fit it is two:** one to train and one to refit. On A, whose usual fit is 0.39987:

| Before the last refit | Fit | With one whole pass more | With two |
|---|---|---|---|
| Six steps on 1/32 of the riders | 0.39506 | 0.39939 | 0.39954 |
| On 1/16 | 0.39783 | 0.39967 | 0.39974 |
| On 1/4 | 0.39947 | 0.39981 | 0.39984 |
| Six shares that double and do not overlap, so each rider once | 0.39975 | | |

We had guessed that a small share determines the shared rows. It leaves 0.5% at a sixteenth, since a rider's 75 taps are at four stations, and count as few.

**For the evidence it is three.** The first whole pass gains what the share's sample lacked, and the gauged slices enter training with it. On F that is 0.21%, four times what rest allows,
and no measure tells it from a creep. So a second whole pass must show rest, and the refit follows. Extrapolating the pace would save that pass for 0.06% of the fit, but could hide a creep of five times the limit. We kept the measured pace.

## Each change's own gain

| Change | Gain | Cost |
|---|---|---|
| The last refit gauges, when the next round is expected to show rest | One exchange and one pass | The export is one step earlier: 0.02% on F. A wrong guess wastes a refit. |
| A move is carried on to 64 times an entry, not 4 | On B, 0.84% is left after two steps, not 1.14%; with the next row, about two exchanges to the same fit | A late block's jump is carried on too |
| A momentum of 1.5 in a cold fit's third and fourth steps | On B, with 1.3 throughout, 0.44% left after three steps, not 0.50%, and 0.05% after five, not 0.11%. Nothing on shares. | The stride counts it in full, so the fit stops sooner |
| A warm start is smoothed by 0.01%, not 0.2% | With 0.001%, the first step on A gained 0.007%, not 0.086%: nearly all of that had been the smoothing | |
| A period on a share keeps its private rows, and sums none | A step on 1/16 of F takes 4 processor seconds | No version is saved during those steps |

A warm start's first steps gain what a new week's noise allows, which falls with the riders a station. On B they gain 0.075%, 0.037%, 0.030% and 0.017%, so three exchanges are out of reach there.

| Tried | Result |
|---|---|
| A momentum of 1.5 for a third step | The loss rose on F: 11 exchanges |
| Momentum from the second step on | Easy tensors took 7 or 8 exchanges, not 5 or 6 |
| A momentum for each row or entry, by Anderson's rule | Worse than a constant: 0.17% left after five steps, against 0.11% |
| Undoing the search's heat by a power | 0.1% better after one step, worse from the second |
| From a quarter straight to whole passes | Three whole passes on F, not two |

Not built: scoring within the last refit. It would save about 10 of F's 180 processor seconds, but the refit works on floored and rescaled rows, and the score must be exact.

## Slow blocks

A worker at a twentieth of the speed cost `elastic` its first pass, one that shows that it agrees, the pass under way at rest, the refit and the score. The third now ends at once. Virtual seconds on S:

| | Two blocks 20 times slower | One 5 times | 3, 8 and 12 times |
|---|---|---|---|
| `sync` | 2.02 | 0.55 | |
| As kept | 0.97 | 0.36 | 0.80 |
| The first step leaves slow blocks out | 1.27 | 0.39 | 1.53 |
| And the momentum restarts when they join | 1.27 | 0.41 | 1.01 |
| As kept, restarting whenever a late block lands | 1.10 | 0.57 | 1.89 |

**Leaving blocks out of the first step lost,** although it was built (`f410fb4`). The others set to zero what only the slow block has, and its counts then come from the search's start. Its joining lost 5% for a step. A recovery
with one block four steps late took 16 exchanges, against 13. For the same reason we did not build periods that end by the clock: on S the riders that a slow block never reaches would be missing for good.

A late block costs a step or two, so the grace is now always three halves, and a block that has missed a step takes no momentum. Neither was measured alone.

**Slow links.** An exchange without a barrier waited for its acknowledgements, so uploads and downloads did not overlap. Without that wait, six exchanges at 100 Mbit/s took 1.28 s, against 1.5 to 1.7 s with it, and 1.28 s for `sync`.
The wait is kept only while some block is behind. The price: a node whose link alone is slow now holds up every step, as it already did if it was an owner or a relay.

On a local cluster stragglers now cost 0.53 to 0.73 of `sync`'s time. A half is out of reach while `sync` needs only six exchanges: both make the first pass, the refit and the score.

**One node at a fifth of its speed** cost 3.1 times, where 2.5 had been measured with a little more of a core. Loading, the search and training all slowed 2.4 to 4 times. The node owned shards and missed heartbeats, and no change here helps with either.

**Skew** was not improved. Its heavy blocks hold most of the nonzeros, and a replicated rider's row needs every one of them in every step.
