# The speed of the other losses

The aim is that every loss takes at most 4 times Poisson's time, at ranks 8, 32 and 128, on 0.2 and 3 million nonzeros. **It is not met.**
This entry has the measurements, the first changes, and a design for the rest. SPLATT was not run beside `gaussian`.

## Before any change

    python benchmarks/loss_speeds.py DATA -- --time-limit 8
    python benchmarks/loss_speeds.py DATA --rows 3000000 -- --time-limit 10

Single runs of the whole command, on 2 vCPUs of a busy machine. In brackets are the search's seconds, the exchanges and the fit.
A fit marked **cut** met the limit, so its time is only a lower bound. The limits are under 4 times Poisson's time, so a cut alone proves no miss.
The Bernoulli losses have the tensor `binary`, `gamma` and `rayleigh` have `positive`, and the rest have `visits`. First 0.2 million nonzeros, and then 3 million:

| Loss | Rank 8 | Rank 32 | Rank 128 |
|---|---|---|---|
| `poisson` | 2.6 s (1.5; 6; 0.250) | 3.4 s (2.3; 5; 0.453) | 7.0 s (5.8; 9; 0.577) |
| `gaussian` | 6.8 s (2.6; 14; 0.389) | 8.0 s (5.8; 105; 0.617) | **cut** 8.8 s (7.2; 14; 0.753) |
| `huber` | 7.1 s (1.2; 84; 0.192) | **cut** 9.3 s (5.4; 30; 0.369) | **cut** 10.0 s (7.7; 2; 0.506) |
| `poisson-log` | **cut** 9.4 s (1.9; 18; 0.303) | **cut** 9.6 s (1.9; 8; 0.510) | **cut** 11.6 s (1.9; 5; 0.611) |
| `negative-binomial` | 4.5 s (2.1; 17; 0.257) | 7.0 s (3.5; 20; 0.454) | **cut** 9.3 s (5.4; 12; 0.574) |
| `beta` | 6.8 s (2.2; 76; 0.309) | 7.1 s (2.8; 62; 0.527) | **cut** 9.4 s (5.0; 16; 0.656) |
| `bernoulli-odds` | 4.9 s (2.2; 21; 0.165) | 6.9 s (1.6; 26; 0.319) | **cut** 9.3 s (5.2; 9; 0.430) |
| `bernoulli-logit` | **cut** 9.3 s (1.8; 13; 0.190) | **cut** 10.0 s (1.8; 10; 0.362) | **cut** 11.2 s (1.8; 5; 0.473) |
| `gamma` | 4.3 s (0.0; 268; 0.266) | 3.7 s (0.0; 142; 0.599) | 7.8 s (0.0; 175; 0.709) |
| `rayleigh` | 4.0 s (0.0; 198; 0.405) | 4.4 s (0.0; 134; 0.677) | 7.7 s (0.0; 157; 0.772) |

| Loss | Rank 8 | Rank 32 | Rank 128 |
|---|---|---|---|
| `poisson` | 3.3 s (1.8; 5; 0.251) | 2.9 s (1.4; 5; 0.451) | 6.8 s (4.2; 6; 0.573) |
| `gaussian` | 3.4 s (1.4; 10; 0.384) | **cut** 10.8 s (7.1; 27; 0.609) | **cut** 11.4 s (9.2; 3; 0.732) |
| `huber` | **cut** 11.2 s (1.8; 18; 0.191) | **cut** 11.5 s (8.0; 2; 0.330) | **cut** 12.4 s (8.8; 2; 0.427) |
| `poisson-log` | **cut** 16.4 s (2.0; 5; 0.295) | **cut** 12.9 s (2.2; 4; 0.490) | **cut** 20.0 s (2.2; 3; 0.533) |
| `negative-binomial` | 6.8 s (1.7; 16; 0.258) | 9.7 s (1.1; 19; 0.452) | **cut** 12.6 s (4.1; 4; 0.567) |
| `beta` | **cut** 11.3 s (1.8; 52; 0.310) | **cut** 11.4 s (1.1; 35; 0.518) | **cut** 12.2 s (3.4; 6; 0.644) |
| `bernoulli-odds` | **cut** 11.1 s (1.7; 33; 0.165) | **cut** 11.4 s (1.4; 14; 0.317) | **cut** 12.9 s (4.0; 4; 0.424) |
| `bernoulli-logit` | **cut** 13.0 s (2.0; 5; 0.191) | **cut** 12.2 s (2.1; 3; 0.332) | **cut** 22.7 s (2.0; 3; 0.391) |
| `gamma` | **cut** 10.8 s (0.1; 135; 0.234) | **cut** 11.0 s (0.1; 87; 0.556) | **cut** 10.9 s (0.1; 27; 0.675) |
| `rayleigh` | **cut** 10.8 s (0.1; 125; 0.379) | **cut** 11.1 s (0.1; 78; 0.642) | **cut** 11.8 s (0.1; 27; 0.745) |

Of `gaussian`'s 6.8 s at rank 8, 3.0 were one slow save. On the larger tensor the log links overran the limit of 10 s by up to 13 s.

## Profiles

By cProfile, of `Job` in `tests/model/inprocess.py`: `visits` with 0.2 million nonzeros, two blocks and one searcher, all on one core. Seconds are of the CPU.

| Fit | Phase | Where the time goes |
|---|---|---|
| `gaussian`, rank 128 | Search, 10.4 s | `sparing._hand_over` 5.6, of which `linalg.solve` on 7×7 systems 3.5; least squares 4.0, of which about a third is in the native sums and nearly a third in `eigh` |
| | Training, 11.5 s | **201 exchanges**, where the command takes 9 under Poisson. Mini-batches 3.9; gauging 2.3; the shared rows' step 2.1 |
| `huber`, rank 128 | Search, 12.0 s | As for `gaussian` |
| | The first 35 exchanges, 18 s | Building `Hessian` over 7, since each of a pass's 16 mini-batches takes an `eigh` for each mode; `_terms`, with its draws, 4.9 |
| `poisson-log`, rank 32 | The first 10 s of search | Pruned starts 6.1. By operation: conjugate gradients 2.4; drawing pools 2.3; the pools' products and exponentials 1.5 |
| `poisson-log`, rank 8 | 22 exchanges, 10.8 s | Flat, in 2.6 million calls. The pools' products and exponentials 2.2; the native loops 0.8, and preparing their arguments 0.7 |
| `poisson-log`, rank 128 | 6 exchanges, 12 s | The first refit 4.6. By operation: the pools' products and exponentials 3.2; drawing pools 2.5; conjugate gradients 2.1; `eigh` 1.5 |

Without the profiler, `poisson-log` had not converged after 179 exchanges at rank 8 (30 s), nor after 170 at rank 32 (50 s).
So the gap is mostly in the **number** of passes. The cost of one comes second.

## Changes, each by itself

The same setting without the profiler, on three other seeds of the tensor and the fit. The versions ran in turn.

**The heirs' sweeps in C** (`native/sparing/`, kept). The arithmetic is the same, and the prices agree to 12 digits. For 256 components `_hand_over` takes 39 ms in place of 232.
Exchanges and fits were identical to the last digit in all six pairs.

| Search at rank 128, seconds | Before | After |
|---|---|---|
| `gaussian` | 11.8, 11.7, 11.0 | 8.6, 8.7, 7.2 |
| `huber` | 12.6, 11.9, 11.7 | 8.5, 8.6, 8.5 |

**Cholesky's factors in place of eigenvectors,** from rank 48 and without a ridge (not kept; `git apply experiments/cholesky-hessians.patch`). The damping needs the largest eigenvalue, which five squarings estimate.
A `Hessian` takes 0.33 ms in place of 0.70 at rank 64, 1.4 in place of 2.5 at 128, and 3.8 in place of 7.1 at 256. At 16 and below it is slower.

| | Before | After |
|---|---|---|
| `gaussian` 128, search, seconds | 8.6, 8.7, 7.2 | 7.2, 7.1, 6.9 |
| Training, seconds (exchanges) | 14.6 (253), 12.6 (201), 7.9 (125) | 11.6 (205), 14.2 (273), 11.5 (221) |
| Fit | 0.7939, 0.7643, 0.7911 | 0.7935, 0.7655, 0.7931 |
| `huber` 64, training, seconds | 13.1, 19.1, 15.0 | 11.5, 16.8, 12.9 |
| Fit | 0.4849, 0.4607, 0.4800 | 0.4846, 0.4584, 0.4802 |
| `huber` 128, 22 exchanges, seconds | 10.7, 9.8, 10.6 | 8.8, 8.2, 8.5 |
| Fit by then | 0.5903, 0.5659, 0.5790 | 0.5825, 0.5626, 0.5820 |
| `poisson-log` 64, 32 exchanges with no search, seconds | 26.0, 25.0, 26.4 | 24.7, 27.4, 25.1 |

Over eleven seeds, `huber` at rank 128 trained about a fifth faster, but after 22 exchanges its fit was lower in seven, and by 0.0014 ± 0.0009 in the mean. That may be chance, since a slightly different damping sends the search elsewhere.
But the suite has no rank that could tell, whole `gaussian` fits were no faster, and it adds a special case. Try it again, in training alone, once the suite has high ranks.

**Building a pool with fewer copies** (dropped). The profile gave a tenth of `poisson-log` at rank 128 to `Pool.__init__`, but no gain stood out from the noise. Seconds for a few exchanges, three runs each:

| | Rank 8 | Rank 32 | Rank 128 |
|---|---|---|---|
| As it is | 4.8 to 6.1 | 6.2 to 6.4 | 8.8 to 9.7 |
| `take`, and products in place | 4.6 to 5.8 | 5.8 | 10.0 to 10.2 |
| Also no transposed copy | 5.2 to 5.6 | 5.5 to 6.0 | 8.7 to 10.2 |

**A wrong guess:** that a log link's search could end after the trial that starts from Poisson. Pruned starts scored 1.8% and 1.6% higher, at ranks 8 and 32 (one seed).

`python -m benchmarks.suite gaussian huber poisson-log logit` has no wrong fit in 66, before or after, with the same exchanges. Its ranks end at 16.

Afterwards the command converged under `gaussian` at rank 128, on the smaller tensor and 2 vCPUs, in 31.1 and 30.9 s. Of those the save took 17.0 and 14.8.
The first guess was the disk. But py-spy puts 312 of the 517 samples in `model/` in the predictive fit, whose `gain_afresh` searches and trains anew in one thread.
The profiles above leave that out. **It is the largest gap of that fit,** so before the steps below, try starting those fits beside the search, or ending them at a looser tolerance.

## A design for the rest

None of this is built or measured. It is in order of expected gain.

1. **Give the suite the cases that are slow.** It has no rank above 16, and no log link with sampled zeros, so it cannot yet judge what follows.
   Add `visits` at rank 64 for `gaussian` and `huber`, and at 32 for both log links. The 66 fits above took about five minutes on two cores, so CI needs a job of its own for the suite, with one seed.
2. **Fewer passes for the squares.** `gaussian` at rank 128 has 0.753 after 14 exchanges and a cut search, and 0.768 after 201. First find how many of those go to a few groups of slices.
   Along a step the loss is a polynomial, so the blocks could report its coefficients, and an exact line search could replace the tuned paces and momenta.
3. **Fewer passes for the log links.** Exact gradients and Hessians [gained more in two sweeps](log-links.md) than the steps of that day in 100.
   Here a slice has 5,760 cells and a pool already draws about 2,500, and up to 8 times that in a refit. So list every cell wherever the pool would be a large part of them.
   That ends the drawing, the grouping and the noise, and so the long windows of the stopping rule. Larger slices keep their pools.
4. **Fewer mini-batches at a high rank.** Their number heeds entries and rows, but each also costs rank³. Bound it by that too, or keep a pass's factorisations for all its mini-batches. That is up to 40% of `huber`'s training.
5. **One native call for a chunk's refit,** with the conjugate gradients inside, while a slice's rows are in the cache. Pad the rows once a mini-batch, since a pruned start's rank + 6 copies them in every call.
6. **Check the time limit within the log links' first round of a refit,** which is the likely cause of the overruns.

### One solver for each family

| Family | It has today | It would have |
|---|---|---|
| Squares: `gaussian`, `huber` | `GaussianSteps`, its exact, masked and exact masked kinds, `SparseHuberSteps`, `ListedHuberSteps` | One class: the closed form, less a list of corrections (unobserved cells; Huber's remainder, on cells that are listed or drawn). Exactness is a setting. |
| Log links | `LogLinkSteps` | The same, with a pool that is listed or drawn |
| Non-negative | `MultiplicativeSteps`, `LargeOddsSteps`, `FaintSteps` | One class, where the loss supplies the guide for the draws |

`GivenCellSteps` stays, since it has no zeros. Try these deletions one at a time, against the suite and the test that each was added for:

- `NewtonSteps._terms`, which every subclass overrides or never calls, and `_step_lengths`, which none overrides.
- `ListedHuberSteps`, with `NewtonSteps.refit` and `_add_curvatures` if nothing else then needs them. "mixed units, huber" and `test_huber_sizes.py` decide.
- The inexact Gaussian constants, which serve only a lone block, `tied`, `--batch` and `--period`.
- `LargeOddsSteps`, if its more even draws cost the other losses nothing.
- Once small slices are listed: `MOST_OWN_CELLS`, `MOST_CAUTIOUS_POOLS`, `JOLT` and the two tables of refit pools, which all answer a pool's noise.
