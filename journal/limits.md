# Keeping to the time limit and the estimate of memory

## The problem

On 100,000 riders with 20 taps, `poisson-log` at rank 32 took 22 s under `--time-limit 5`. At rank 64 it was reported to peak at 2.5 GB, where `inspect` promised 0.71.
One thing caused both. A refit of the riders made eight rounds with pools eight times the usual size, held two chunks' pools at once, and was exempt from the limit.
All figures are single runs on 8 cores of a busy machine.

## Time

The search now gets three quarters of a limit. A refit goes through the whole block round by round, and makes the rounds that a quarter of the limit allows, at least one.
Training stops when another period and half the first refit's time would pass the limit.

| What a refit does when time is short | Rank 32, limit 5: seconds, fit | Rank 64, limit 8 |
|---|---|---|
| All its rounds, as before | 22.0, 0.40 | |
| Fewer rounds, with large pools | 7.7, 0.10 | 11.6, 0.10 |
| Pools that grow from round to round | 6.2, 0.22 | 9.5, **−0.20** |
| And half steps while they are small (kept) | 6.6, 0.24 | 9.5, 0.18 |

The seconds are the whole command's, of which about 1.3 are its start and the export. We had guessed that small pools would do for any refit. They do for new rows:
on 8,000 riders, growing pools reach 0.381 in 2.0 s, and large ones 0.382 in 6.2 s. But eight rounds with small pools take trained rows from 0.35 down to 0.25, where large ones
reach 0.44. So the last refit keeps large pools. Keeping back the whole of the first refit's time ended a limit of 20 s after 16.5 s, at 0.375; half of it gives 22.5 s and 0.402.

**Costs.** A short limit now gives a worse fit than the overrun did. Under Poisson a search that would fill the limit loses a quarter of it to training.
Of a first refit, only the last two rounds take full steps. With all eight full and large, its fit was 0.391.

**Left.** A mini-batch of a search's trial cannot be cut short. With tens of thousands of shared rows, `poisson-log` still takes 14 to 15 s under a limit of 10.
Each further rank of a job that is out of time makes one round.

## Memory

A round with larger pools now takes as many times fewer slices at once. The peak at rank 32 fell from 1.52 to 0.58 GB, and at rank 64 it is 0.74.

Measuring every loss then showed a second fault: the estimate had not kept up with the search. It was 0.51 of the peak for `huber` on three large modes, and 0.75 for
`negative-binomial` on `visits`. It now counts the signed losses' doubled rank and sorted samples, a search's temporary arrays, and the log links' tables.

| Shapes (`benchmarks/memory.py`) | Estimate over peak |
|---|---|
| First constants, on shapes that they were not tuned on: `heavy-label`, `long-last`, `signed` and others | 0.80 to 1.14, so two were raised |
| After that, four of the worst again | 1.01 to 1.12 |
| The riders above, rank 64: `poisson-log`, `huber` | 1.48, 1.38 |
| `wide-two`, tuned on by nothing: `huber`, `beta`, `poisson-log` | 1.12, 1.26, 1.01 |
| `visits-poisson-log` | **1.75** |

The last is too high. The same term covers `heavy-label`, probably for the sorting of samples from unlike blocks, and a survey does not tell the two apart. An estimate that is
too low kills nodes, so we erred upwards. Summed PSS moves by about 0.15 GB with the other processes that share the libraries.

Those figures are from before the search took weighted samples (`59f841d`), which for the signed losses are four times as large. Their peaks doubled or tripled: `heavy-label-gaussian`
went from 1.35 to 3.9 GB. With the larger samples counted, and two terms raised, that case is still too low, at about **0.8**. Smaller samples would be the better fix.

The signed samples did shrink. At `56fd816`, on three nodes, the estimate was 1.69 of `few-trips-gaussian`'s peak. Counting the smaller sample in every term gave 0.99 there and 0.78 on `heavy-label-gaussian`,
and no size of the temporary arrays mended both without putting `three-large-gaussian` over 1.5. So only the slices are counted from it: 1.23, 1.16 and 1.35, with 1.26 on `signed` and 1.5 on `visits-huber`.
All five were in view when we chose. On 32 cores the estimate was too low, 0.86 and 0.91 on `few-trips-gaussian` and `three-large-gaussian`, because `inspect` counted nodes by rows and `fit` by bytes. With one rule it is 1.37 and 1.35.

## Cases that the manual leaves out

- Under `--time-limit`, each rank still gathers the search's samples and scores one trial. It then makes one pass with its progress estimate, under `poisson` a closing pass unless that one was whole, and one round of each of two refits, and takes at most 3 s for the predictive fit.
- A job's `--name` has up to 100 characters. Without `--work-dir`, a local cluster's files lie beside the result, or in the temporary folder if the result is not on a local disk.
