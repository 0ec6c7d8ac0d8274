# Ending a Gaussian fit

"Converged" allows 25% more on any 512th of the slices, and the whole loss cannot show that. Near an optimum it changes with the square of the
shared rows' error, and a group's loss with the error itself. So a fit ends with passes of `sync`, until no group is still gaining. Fits are at rank 32,
in one process. "Wrong" is by the audit of `benchmarks/every_loss.py`.

| Tensor, method | No settling (`a9777e4`): wrong | Median exchanges | Today: wrong | Median exchanges |
|---|---|---|---|---|
| `signed` of seed 31, `sync` | 13 of 14 | 52 | 1 of 14 | 336 |
| The same, `average` | 8 of 14 | 17 | 0 of 14 | 239 |
| `commuters` of seed 21, `elastic` | 1 of 3 | 310 | 0 of 3 | 691 |

Through the command, `elastic` on `signed` went from 52 exchanges and 2.6 s to 58 and 3.0 s. The baselines pay far more, which flatters `elastic` in the times of whole fits.

## Saddles

The first version (`37aaea9`) stopped as soon as the groups were at rest, with training's momentum of 0.8. `sync` was still wrong in 5 of 18 fits on a `signed` tensor of a
million nonzeros, on which the rest of this page was tuned. A trace showed the groups' drift fall to 0.006% a pass, and then grow for 170 passes until a component left its tangle.

| Change | Wrong |
|---|---|
| A block keeps its momentum when its own probe rises | 3 of 12 |
| And the drift must be slowing | 3 of 12 |
| And a momentum of 0.95, with or without that | 2 of 12 |
| 0.95, and 40 passes at rest | 0 of 15 |
| 0.9, and 80 passes at rest | 0 of 14; with the exact steps below, 1 of 14 |
| 0.95, and 80 passes at rest (kept) | 0 of 11, but one more ran to the limit of 1,000 |

No test of the drift sees beyond a saddle; only waiting does. A fit that searched has no tangles to wait for, nor has a warm start that gains little (16 exchanges, against 111
from an unrelated tensor). Taking the 200 passes and then putting the center back would be right by construction. It was not built.

Passes with more momentum go further, so we guessed that they could be allowed three times the drift. That was tried together with the brake's fault below, and
`elastic` was wrong in 3 of 4 fits on `commuters` and 3 of 3 on `three-large`. It was taken back, and not tried again.

## Replicated slices

On the grid 8×4×1, the first version's loss swung by up to 4% and never came to rest. There each block's own step stays large at the optimum, and only the weighted sum vanishes.
So whatever one block does on its own is a bias. One hard seed of `sync`, which had "converged" at 0.648 without settling, with 1.9% to gain:

| Change, each on top of the last | Fit |
|---|---|
| More momentum, and 80 passes at rest | 0.554 |
| A pace of 1.2 shared among the modes, which we took for the cure | 0.575 |
| No block drops its momentum or raises its damping alone | −40, after 7 divergences |
| The owners weigh by Hessians of the point that the step was taken from | 0.585 |
| And with the same damping as the step's | 0.658 |

Another seed still diverged. Components that nearly cancel can climb in many small steps, so the controller now follows a pass that loses with a short one, which also drops the momentum.

| A short pass follows a loss of | Result |
|---|---|
| 1e-5 of the probes' gain | Private slices are only sampled, and the sample lost for 700 passes while the whole gained. `three-large` took 922 exchanges. |
| 1e-3 | 207 exchanges there. But with replicated slices `sync` ended between 0.535 and 0.599 in 3 of 4 fits. |
| The same, with a damping of 1e-4 or 1e-3 in place of 1e-5 | 0.615 to 0.657, and one of three wrong with each |
| 1e-3, with each mode correcting the whole of a component's scale | 0.42 to 0.64 |
| 1e-5 where every slice is counted, else 1e-3; damping 1e-4 (kept) | 0.623 to 0.657, and none of 5 wrong |

Four of those five end as `stopped`. They have two components with a cosine of 0.88 or more, and each still had over 25% to gain on some 512th.

## Recoveries

A recovery loses the momentum and the passes at rest. With one every 37 exchanges, `average` could never collect its 80, and the limit of 1,000 began again each time.
That limit now counts the passes of earlier epochs.
