# Log links on sparse data

`poisson-log` and `bernoulli-logit` never converged: after 200 passes they still gained 0.04% a pass. Figures are for
`poisson-log` at rank 32 on a tenth of the `visits` tensor, summed over every cell. They are single runs.

A dense prototype showed how much was missing. With exact gradients and each row's exact Hessian it reached 0.516 in two
sweeps and 0.539 in twenty, where the product had 0.477 after 100 passes. Tuning did not close that:

| Change to the old steps | Fit after 100 passes |
|---|---|
| None | 0.477 |
| A tenth of the damping | 0.474 |
| Four times the draws, at 2.8 times the cost | 0.492 |
| No step below a half | 0.443 |

There were two causes. A slice's rates gather on a few cells, which its 150 draws seldom met. And one Hessian served all
slices, though each has its own few stations.

## What was built

- **A pool.** 128 slices share some 2,500 draws, so their model is one matrix product, at a small part of the cost of
  separate cells. Repeated draws are merged and weighed by their chance of being drawn at all, so busy cells become exact.
- **The Hessian from the nonzeros**, which lie where the rates do. Four steps of conjugate gradients need only the existing
  native loops, and no matrix a slice, so rank 256 costs no more a number than rank 32.
- **A check of each slice's step** against the pool, which the shared rows' gradient needs evaluated anyway.

| Tried on the way | Result |
|---|---|
| Checking a step by its slope alone, with no cooling of runaway slices | Diverged in five of six settings |
| Every cell in place of a pool | 0.522 in 30 passes against 0.517, at 2.5 times the cost |
| The shared rows with their old step | Equal here. On a quarter of the stand-in: 0.31 with relapses, against 0.345 for a joint Gauss-Newton step |
| Trusting the nonzeros' Hessian for the shared rows (a prior of 0.1, not 1) | 0.527 against 0.530; for the logit 0.361 against 0.370 |

The clean version then fell to 0.36, where its prototype had 0.53. The only difference was a step that all Newton losses
shared: taking a component's scale out of the gradient, which spreads a correction over all rows. A quiet row divides that by
a tiny curvature, which is the likely harm. Without it the old steps gain too (0.462 to 0.473 on a 2x4 grid).

A pass costs about twice as much, and 12 of them pass what 200 reached. The optimum of a slice with few entries is at infinity, so the fit still creeps.

## Momentum for the slices

The fit creeps along a valley in which slices and shared rows must move together, so momentum in the shared rows alone was pulled back. Both now have 0.9, the slices
once the step is down to 1/8. Figures from here on are for `bernoulli-logit` on a `binary` tensor of 0.5 million nonzeros, as the gain over the null model, in thousands.

That made "converged" wrong, with 81% to gain on a 512th. We suspected hot cells that the pools had missed, but pools 16 times as large left 47%. The bad slices were cold:
their 1s had logits down to −85, and a Newton step wins back a fraction of 1. Momentum had carried on a single large move. So a slice whose last move was
over 4 times the median's gets none.

| After 150 exchanges | Gain | Slices worse than the null model |
|---|---|---|
| No momentum for the slices | 852.3 | 0 |
| Momentum for all | 857.4 | 19 |
| The same, with less curvature at cold 1s | 858.5 | 7 |
| None after a jolt (kept) | 858.7 | 0 |

## Large mini-batches at the end

With that, three of four fits had 1.1 to 1.2% to gain overall. From one of those stops, 80 more passes gained 0.29% by `elastic` and 0.73% by `sync`. A quarter of the step (0.18%), larger pools
(0.27%) and a momentum of 0.97 (0.18%) did not close that gap. What remained was the size of the mini-batch.

| Once the step is 1/8 | Gain after 50 exchanges | After 100 |
|---|---|---|
| 16 mini-batches a pass | 848.1 | 855.1 |
| One, with a step of 1/8 | 848.3 | 855.0 |
| One, with the whole step that the 16 added up to (kept) | 851.8 | 859.4 |
| One from the very start, with a step of 1/8 | 833.7 | 846.3 |

A mini-batch then has 2,000 entries for each shared row, so large blocks still have several. `sync` takes the same longer step. The last refit of the slices uses pools 8 times as large and half steps,
which gained 2.6 more. `experiments/general_losses.py` has the variants `no-jolt-guard` and `small-fine-batches`.

## When to stop

The usual rule compares least losses, so one lucky probe ended a fit: anywhere from 87 to 313 exchanges, and on a small stand-in with 1.08% to gain. The log links now compare the medians of two
windows. That stand-in then had 0.93% and 0.89% in two seeds, which is little margin. Through the command, on 3 million nonzeros of seed 31 and 6 cores of a busy machine:

| Loss | Code | Seconds | Exchanges | Fit |
|---|---|---|---|---|
| `bernoulli-logit` | `a9777e4` | 73 | 148 | 0.391 |
| | Today's, two seeds | 74, 72 | 184, 204 | 0.399, 0.395 |
| `poisson-log` | `a9777e4` | 104 | 296 | 0.559 |
| | Today's, two seeds | 60, 42 | 198, 118 | 0.564, 0.561 |

Today's audit gains 1.76% and 1.06% from the two older results, and at most 0.55% from the newer.

## Shared slices are not cured

[Tilts](every-loss.md#tilts-for-shared-slices) have since cured them, except under `tied`.

Where blocks share slices, a block's Newton step would follow its own part of the slice, so those grids keep the old steps.
`experiments/general_losses.py ... short-shared-steps` runs them. On the grid 4×2×1 the logit "converges" at 0.373 after 617 exchanges, where private slices reach 0.392, and the audit's
pooled passes gain 5.7%. A momentum of 0.8 or 0.9 at short steps ended at 0.367 to 0.372.
