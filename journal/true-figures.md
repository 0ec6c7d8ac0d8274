# Figures that can be believed

Several inputs gave a "converged" and "verified" result whose fit was nonsense. They had four causes.

## Epsilon

A fixed 1e-10 under the logarithm changes the null loss by about 1e-10 for each cell. With 3,000⁸ cells that is all of the loss, and the fit was 0.000.
With values of 1e-18 the "saturated" model was no longer the best, and the fit was 1062.

| Option | Why not |
|---|---|
| No epsilon | One cell whose model underflows makes the loss infinite |
| Always a part of the mean cell | Changes the formula for every ordinary result, and for programs that recompute it |
| **1e-10 while that is under 1e-4 of the mean cell, else 1e-8 of the mean** | Chosen. The stand-in, with a mean of 4e-6, keeps 1e-10. |

The tensor in a unit of 1e-18 now has the fit of the same tensor in counts (0.634867 for both), and the very sparse one 0.191.

## Precision

The kernel's float32 model errs by 1e-7 of each value. One cell of 1e15 made that 1e8, against a deviance of 1e7. `verify` missed it, because its tolerance
for the fit was derived from the size of the losses. It is now 1e-5 of the fit itself, and the kernel scores only small sparse counts.

A true score does not make a good fit, since the steps are float32 too. With 2e5 counts beside it, a cell of 1e6, 1e7 and 1e8 gave fits of 0.86, 0.91 and 0.93,
and 1e9, 1e10 and 1e11 gave 0.89, 0.11 and 0.016. So a cell of over 1,000 times the rest is refused, unless the rest is only a few cells.

## Beta

Forty small sparse tensors of 2 to 5 modes, at ranks 1 to 12, in one process. Each entry is crashes, then fits with a setback, then the mean fit.

| Steps | β = 0.2 | 0.5 | 1.5 | 2 |
|---|---|---|---|---|
| Before | 0, 7, 0.412 | 0, 12, 0.362 | 10, 8, 0.201 | 13, 8, 0.256 |
| Growth of at most 2 a step; revival not measured by the rise | 0, 9, 0.462 | 0, 1, 0.366 | 0, 15, 0.229 | 0, 17, 0.277 |
| That with growth of at most 1.25 | 0, 11, 0.442 | | | 0, 4, 0.280 |
| That with growth of 2, and no momentum | | | | 0, 16, 0.276 |
| That with growth of 2, and a pace of 1.5 / modes | 0, 0, 0.466 | | | 0, 15, 0.278 |
| **The last, with the rise sampled as a ratio above β = 1** | 0, 0, 0.466 | 0, 0, 0.377 | 0, 0, 0.235 | 0, 3, 0.284 |

Momentum was the first guess, and was innocent. Below 1 the fault was all modes correcting the same error at once. Above 1 it was a rise estimated from one or two
cells a slice. A component's rise with no other beside it has a closed form and is a lower bound, so only the surcharge needs sampling.
The slower pace cost little: two tensors of 2 million nonzeros took 8 and 11 s for 8 and 9, and ended 0.0002 and 0.001 higher.

## The last version is the best

A job could end on 0.2521 after readers had seen 0.2551. The saving of versions also took any fall of a tenth for a divergence, although versions from a sample
score far below the true fit and a good reseeding can lower that score. That test is gone; the controller's probes and the test for finite numbers remain.

| Option | Why not |
|---|---|
| Do not commit a version that is worse than the latest | A version also holds the controller's progress. On a plateau or a sample none would be saved for long, and failures that came often enough would hold the job there. |
| End on the best version as it stands | Its private rows lag behind its shared ones, and one that is far better has not been shown to rest |
| **Commit all, keep the best, and go back to it at the end** | Chosen. It costs a third version's disk, and an epoch and a refit when it happens. |

With sampled zeros the best of many versions is partly luck. All are scored on the same cells, so it is little, and the fit trains again only if it rests over two
standard errors lower.
