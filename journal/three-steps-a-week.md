# Three steps a week

## The problem

On 512 nodes of 64 machines, a keyed refresh at 94699a4e trained for 4.4 s in six steps, and saved for 1.2. [The closing step](closing-the-center.md) then added an exchange. The aim was 2.3 s from the first pass to the commit.

This is the quickest of three clean refreshes at c34cfd08, on quicker machines. It took 3.2 s.

| Seconds | Median node | Until the last is ready | From the seal until the median has its rows |
|---|---|---|---|
| First rows | 0.10 | | |
| First pass | 0.20 | 0.58 | 0.15 |
| Second pass, cut short on 26 blocks | 0.17 | 0.40 | 0.18 |
| Closing step, in which those complete it | 0.00 | 0.16 | 0.24 |
| Last refit | 0.11 | 0.39 | 0.25 |
| Save, third copies and commit | 0.13 | 1.03 | |

**Our wrong guess was the leader.** It had computed for half of the training. Here it used 0.9 s of 2.7, but a seal took 1 ms, and the owners began to apply it about 15 ms later. In a simulated profile, repairs and the rebalancer took over a third of its time, and the steps a tenth. Sealing elsewhere would gain under 0.1 s in all, and recovery rests on the leader's seals, so it stays.

**The tails are slow hosts.** The last dozen nodes of a step lie on two to six machines, which had a core for about half of the time.

## What changed

| Change | What it gains by itself | Its cost |
|---|---|---|
| **Each machine adds up its own nodes' counts,** and then each run of nine machines. That was only done up to 32 machines. Beyond, a row of the mesh did it, so two thirds of every node's 1.56 MB crossed the tunnel, both ways. | [Over half of a wide tensor's bytes](bugs/the-search-s-winner-killed-its-holders.md). Nothing for the weekly fit, as below, so it now begins at 8 MB of shared rows. | A hop more each way |
| **A pass that is likely to be the last closes the center.** It waits for all blocks, and sends whole counts. That is a warm fit's second pass, or one of the first four after a residual under 5. | The closing step: 0.40 s above, less about 0.1 for the pass that is no longer cut | If the fit goes on, that step has waited for its slowest block. |
| **A warm fit's first pass is cut** when nine in ten are ready, since the second replaces its counts | 0.27 s above, from nine in ten to the last | The cut blocks are less far along. |
| **A warm fit tries its last refit after the third pass too** | One step of six, below | A refit in vain, if the residual falls less than five times |

Those gains are read from the trace above. On one machine, where passes are long, the last three do not apply: a first refresh there still makes three whole passes.

None of these changes what "converged" needs. In `test_cuts.py`'s tensor, six warm fits with up to four slow blocks of 40 end within 0.005% of their earlier fits. Their virtual time is between 0.73 and 1.01 of what it was.

Eight real fits of 39 million nonzeros on 12 nodes, seven of them with one or two nodes killed 0.2 to 0.5 s into training, all converged within 0.02% of each other, with every check on.

## At full size

72b118c1 and 94699a4e ran in turns, on slower and more uneven machines than those above. Every refresh took three steps, and the fits agree within 0.05%. 94699a4e has no closing step.

| Seconds from the first pass | To the last seal | To the commit |
|---|---|---|
| 94699a4e, which had left out one very slow machine | 2.7, 2.5, 2.8 | 3.8, 3.5, 4.1 |
| 72b118c1, without that machine | 2.3 | 3.9 |
| 72b118c1, with it | 4.6, 4.0 | 6.3, 6.0 |

**So the aim of 2.3 s is missed.** The closing step no longer costs an exchange, and that is all.

- **The final counts need one whole pass of every block.** That machine took 1.4 to 1.8 s for it, where the median took 0.3, and up to 1.0 s for the refit. Only moving its work before training would help.
- **Sums by machine were a wrong guess for 1.56 MB.** They cut a machine's bytes in an exchange from about 18 MB to 3, but the tunnel had not been the limit. In four fits each, the median owner took 47 to 127 ms to collect a step, against 19 to 56 through the rows of the mesh. We suppose that more of its sums pass slow machines. The weekly fit is back on the rows. That has not run again.
- **The save** ends with one machine's disk or cores, 1.2 s after the median's.

## Why one week took six steps

A cold fit stops as soon as its residual is under 1, and the week after it starts from there. We found the same six steps with 300,000 riders at 300 stations:

| Step | 1 | 2 | 3, a refit in vain | 4 | 5 | 6, the refit |
|---|---|---|---|---|---|---|
| The residual, in the week after the cold fit | | 3.7 | 2.2 | | 0.42 | |
| In the week after that | | 2.6 | 1.2 | | 0.26, in the refit | |

So the first refit came too early, and the second too late: the first pass with momentum cuts the residual five times, where the controller expected the fall of the pass before. From another cold fit of the same data, both weeks took three steps.
The run at full size has no record of its residuals, so that this was its cause is an inference. It was the week after the cold fit. Another refresh at c34cfd08 took a step more because four blocks were late for the second, which can no longer happen. The trace's seals now have the residual.

## Why a cold fit took six

94699a4e took five exchanges for a cold fit of the stand-in, and later code six. The sixth was the closing step, without a pass. The residual went 359, 12, 0.6 in one fit and 225, 7, 0.3 in another, so it was never between 1 and 5, and the last pass was not foreseen. A pass now also counts as likely the last if the residual would reach 1 by falling as it has just fallen.
Two fits of 22 million nonzeros on four nodes then took five again, with the same fit. Below 16.8 million nonzeros the closing step stays. The whole command took 4 to 5 s there, with or without it.

Other cold fits, through the command on four nodes, in turns:

| Tensor | Exchanges at 94699a4e | Now | The fits differ by at most |
|---|---|---|---|
| Hard, 3 million nonzeros | 6 | 7 | 0.04% |
| The same, `--grid 16x4x1x1` | 14 | 15 | 0.00% |
| The same on 32 blocks, `--period 1000 --batch 256`, five seeds | 5, 38, 5, 49, 5 | 20, 29, 39, 6, 36 | 0.4%, either way |
| `three-large`, five seeds | 6, 9, 9, 6, 8 | 11, 11, 7, 7, 7 | 0.6%, either way |
| Bike trips | 9 | 11 | 0.00% |
| The same under `negative-binomial` and `poisson-log` | 86, 141 | 86, 141 | 0.00% |

With such a period, a fit either passes its first early refit or needs some 30 exchanges more. The closing pass before that refit may make the second likelier, since its gain is measured and its travel is not. Five seeds do not settle that.

## Not built

| Option | Why |
|---|---|
| A refit's exchange that reads no shared rows | With sums by machine it would save about 50 ms, and needs a second kind of exchange. |
| Saving a block's riders as soon as it has refitted them | The slow machines are last in both, and the others' copies would reach them during their refit. |
| Sums that go up before the seal | The seal is 15 ms of a step. |
