# A step and its slowest machines

**The problem.** On 499 one-core machines at `657ee745`, a warm fit trained for 4.8 s in three steps, of which the median worker computed for 0.84. The aim for a step is 0.4 s.

| Seconds, in one refresh | First pass | Second pass | Last refit |
|---|---|---|---|
| From the seal, or the start, until the median worker begins | 0.26 | 0.35 | 0.44 |
| The median period | 0.38 | 0.29 | 0.18 |
| Nine in ten | 0.50 | 0.37 | 0.22 |
| 99 in 100 | 0.78 | 0.63 | 0.34 |
| The slowest | 1.02 | 1.19 | 0.54 |

The last ones were slow machines: the same few were last in every step and in opening their blocks, and their processor time was nearly as long. Three of the slowest 16 owned shards, where chance gives 0.8.

## The options

| | Why or why not |
|---|---|
| Seal without them | [Tried before](fewer-passes.md#waiting-for-uneven-machines). A late block loses the momentum, and the end needs a step that gathers it. |
| Give them fewer slices | A move costs 1.5 s there, and would gain 1.2 in a warm fit |
| Cut their passes short (chosen) | Every block is in every step. A cut block's counts move by the part that it has visited. |

A cut adds the noise of a sample and the lag of old counts. The noise of a whole tensor's sample is about 0.017% of the fit, and cuts leave out under 1% of the nonzeros, so it is a fiftieth of what rest allows (computed). The lag is the danger, since old counts hold a creeping center still. So the controller adds up the mean age of the counts, and stops cutting for the epoch once that passes 1/16 of a step, which is a quarter of what counts as stale for late blocks. A whole pass then follows. At first the last refit could follow at once and count as the proof of rest, which a run with a throttled node showed. A block with a very busy slice, under a mask, or without a whole pass behind it proposes no change when it is cut, and ends the cuts too.

## What it gains

`experiments/cut_passes.py` fits 100,000 riders at 200 stations in 100 blocks, at rank 16 and in virtual time. Seven blocks take 1.4 to 4 times as long, and an exchange costs 1.3 passes. The audit's limits are 1% overall and 25% on a 512th.

| Without and with cuts | Exchanges | Virtual seconds | Fit | 200 more passes gain, % | On the worst 512th |
|---|---|---|---|---|---|
| `stand-in` | 5, 5 | 19.0, 14.1 | 0.278396, 0.278395 | 0.015, 0.015 | 1.8, 1.8 |
| `lines` | 4, 4 | 16.2, 14.4 | 0.461818, 0.461817 | 0.004, 0.004 | 0.26, 0.26 |
| `neighbourhoods` | 5, 5 | 19.3, 14.1 | 0.414995, 0.414990 | 0.016, 0.017 | 0.31, 0.32 |
| The same, another seed | 7, 7 | 27.4, 18.6 | 0.411698, 0.411673 | 0.043, 0.049 | 0.24, 0.26 |

With eight blocks at 1.6 to 4 times, which is about the most lag that is allowed, three more fits took as many exchanges in 0.69 to 0.74 of the time. The audit found at most 0.058% overall, for 0.043 without cuts, and 1.9% on a 512th.

By the table above, the second pass's step would fall from 1.8 s to about 1.0 (extrapolated). A cold fit has four to six such steps.

**What failed.** We first gave each label its total back after a cut, as an estimated pass does. The components' totals then disagreed between the modes, and putting that right left the labels 2% off in a block of 1,200 riders, which is the noise that we had set out to remove. The last refit moves the totals by more than a cut does, so that code went.

## What stands in the way

- **The first pass and the last refit are not cut.** The refit must reach every rider, and is twice as quick after a whole pass. Together their tails take 1.0 s.
- **Delivering the center takes 0.35 to 0.45 s,** which is the whole aim. The leader used 0.6 s of its core in each step.
- **On one machine the spread is too broad to cut.** On 32 vCPUs of an EPYC the first pass took 1.4 to 2.6 s, with a median of 2.1 and nine in ten at 2.4. Processor time equalled the clock, and other nodes were last in each run, so the vCPUs themselves differ. We had blamed the client, which prepares the export during that pass. Without that work the spread was the same in two runs.
