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

## What it costs, and what is left

A pass costs about twice as much, and 12 of them pass what 200 reached. The optimum of a slice with few entries is at
infinity, so the fit still creeps, and the stopping rule takes over 100 exchanges to be satisfied. Most of the time goes to the
last 2%. With a noisy probe the rule can also stop early: on 0.3 million nonzeros the logit stopped at 0.3706, where a
setting with larger pools went on to 0.3767.

Where blocks share slices, a block's Newton step would follow its own part of the slice, so those grids keep the old steps.
`experiments/general_losses.py ... no-pools` runs them anywhere.
