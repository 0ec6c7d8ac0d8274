# Fewer exchanges, and fewer whole passes

A cold fit took 10 to 12 exchanges on 512 machines, at half a second each, and 20 s of passes on one machine. The targets were 6, and 3 for a warm start.
This adds to [training](training.md), and replaces its Aitken extrapolation. [The last refit](last-refit.md) has since changed the schedule of shares and the grace.

Figures are from `tests/model/inprocess.py` at rank 32, on three `neighbourhoods` tensors, each from one fixed start. They were tuned on. [Convergence](../docs/convergence.md) has others.

| Tensor | Riders × stations | Riders a station | Blocks |
|---|---|---|---|
| S | 40,000 × 1,200 | 33 | 8 |
| M | 400,000 × 1,200 | 333 | 16 |
| L | 600,000 × 200, started from a search of 8,000 riders | 3,000, about as at full size | 16 |

## What each change gains

Exchanges, with the final refit, and the fit.

| | S | M | L |
|---|---|---|---|
| Commit `56597c8` | 26, 0.41197 | 11, 0.40053 | 22, 0.49216 |
| The [new solver of riders' rows](right-fits.md) | 28, 0.41196 | 10, 0.40047 | 22, 0.49211 (before its long steps) |
| And a fifth of the weight on the groups' pace | 11, 0.41182 | 9, 0.40045 | 12, 0.49174 |
| And going onward by 0.75 | 8, 0.41181 | 7, 0.40042 | 9, 0.49167 |
| As kept: a measured weight, onward and least momentum 0.85, least pull 2.5 | 9, 0.41187 | 7, 0.40044 | 9, 0.49187 |
| And a growing share, forced on | | 7, in 6.5 passes, 0.40045 | 9, in 5.9 passes, 0.49194 |

**The groups held the fits, not the whole.** We had expected the overall pace to. A group's loss follows the shared rows' error itself, and the whole loss its square. So the fastest of 1,024 groups
stayed at two or three times its limit for 15 rounds, while the audit found 1% there of the 25% allowed. Its pace is now taken to go on falling by the power of the time by which it has fallen
since half way, at most the first. A constant or rising pace counts in full. With at most the square root, S took 12. With no fall at all, S, M and L took 13, 9 and 13.

**Going onward.** EM's step never overshoots, so Nesterov's method uses only half of its stable range. Kim and Fessler's also carries on the latest plain step. A worker keeps its last start for that, and the owners are unchanged.
The overall pace of `sync` on M, in multiples of the limit:

| Second period: momentum, onward | Later periods | Pace of step 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| 0, 0 | 0.75, 0 | 20 | 7.0 | 2.6 | 1.4 |
| 0, 0 | 0.75, 0.5 | 18 | 4.8 | 1.6 | 0.61 |
| 0, 0 | 0.75, 0.9 | 16 | 3.6 | 1.1 | 0.42 |
| 0, 0.3 | 0.5, 0.8 | 14 | 4.0 | 1.6 | 0.76 |
| 0, 0.6 | 0.75, 0.8 | 11 | 2.9 | 0.92 | 0.34 |

`sync` gets the same. `average` swung with it (a gain of 9.6%, then 8.2%), and goes without. The measured pull fell with it, since the center's step is larger, and under 2.4 a pass is not precise and has its step halved. Hence the least pull.

**A growing share.** The first passes take the last 1/16, 1/8, 1/4 and 1/2 of each block's slices, scaled up. On L that saves a third of the processor time. It fails where riders are few: from a sixteenth, M took 11 exchanges and S 18, since
a sample sets to zero what it lacks, and EM is slow to bring that back. Leaving a tenth of the weight with the center helped (M: 13 to 11, L: 10 to 9). So the first share has at least 160 riders a station. It also has four million nonzeros a block, which leaves
512 machines, where an exchange costs more than a pass, with whole passes. A fit rests only on the gauge of a whole pass, because a share can miss a few busy riders. Four passes at a quarter were no better (L: 7.0 passes).

## On a tensor that was not tuned on

A million riders at 300 stations (seed 93), which allows two partial passes on four blocks. From two starts of the coarse search:

| | Exchanges | Passes | Processor seconds | Fit |
|---|---|---|---|---|
| As kept | 7, 8 | 5.75, 6.75 | 5.5, 6.4 | 0.45339, 0.45593 |
| Without the share | 7, 7 | 7, 7 | 6.9, 6.9 | 0.45335, 0.45576 |
| And with a fifth of the overall limit | 9, 11 | 9, 11 | 8.9, 11.0 | 0.45341, 0.45591 |

Whole commands on two nodes **gained nothing in training** here: 5.4 to 6.5 s in 8 to 10 exchanges, against 5.4 to 6.4 s in 6 or 7 at `56597c8`. That commit's search took three times as long, and handed over a
better start: its fits were 0.4563, against 0.4539 to 0.4550. The last row shows that the stop does not make that difference. Full size on one machine was not timed.

## Waiting for uneven machines

On 512 machines a step took 0.53 s, though 99% of the blocks were ready at 0.40 s. The guess was that a shorter grace would pay. In a model of that spread (M in 256 blocks, three draws) it did not, since late blocks cost a step or two.

| Grace, and near rest | Cold exchanges | Seconds | Warm exchanges | Seconds |
|---|---|---|---|---|
| 0.5, 0.5 (before) | 8 | 3.3–3.6 | 6 | 2.6–2.8 |
| Shrinking with the square root of the missing share | 8.7 | 3.2–3.5 | 5.8 | 2.3–2.6 |
| 0.25, 1 | 7.8–8.8 | 3.0–3.7 | 4.9–5.9 | 2.2–2.5 |
| **0.5, 1** | 7 | 2.9–3.2 | 5 | 2.2–2.5 |

What pays is to wait *longer* for a step that may be the last, which spares the step that gathers late blocks. The product waits 1.5, since the real tail was longer than the model's.

## Not built

| Option | Why |
|---|---|
| Extrapolating the overall pace too | It would stop M one exchange sooner, at 6, and 0.02% lower. But the fault checker holds a converged fit to its measured pace, and the bike trips already use half of the 1%. |
| A first step without slow blocks | A very slow worker costs `elastic` four of its passes: the first, one that shows it agrees, the one under way at rest, and the refit. `sync` now costs it only seven or eight, so the ratio is no longer a half. Without the second, a center that stale counts hold in place would pass for rest. |
| Periods that end by the clock | A cut pass, scaled up, adds noise. We estimate it above the stopping limit below a thousand riders a station. |
| Keeping the window over a recovery | The first round of an epoch needs two gauges in any case, and the momentum is lost with the replicas. |
