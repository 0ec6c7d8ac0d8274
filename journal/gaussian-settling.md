# Ending a Gaussian fit

[One stopping rule](every-loss.md) has replaced settling and its trials. `experiments/gaussian_tangles.py` runs at commit 55dcf9d.

"Converged" allows 25% more on any 512th of the slices, and the whole loss cannot show that. Near an optimum it changes with the square of the
shared rows' error, and a group's loss with the error itself. So a fit ends with passes of `sync`, until no group is still gaining. Fits are at rank 32,
in one process. "Wrong" is by the audit of `benchmarks/every_loss.py`.

| Tensor, method | No settling (`a9777e4`): wrong | Median exchanges | Waiting at rest (`d005fd9`): wrong | Median exchanges |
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
from an unrelated tensor). That still left wrong fits, which led to [the trial](#trying-the-result).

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

## Trying the result

Three fits were still wrong, or nearly, and we took them for three saddles. Tracing the audit beside further settling passes showed three causes.

| Fit | Audit, worst 512th | Cause |
|---|---|---|
| `three-large` of seed 21, `elastic`, fit 5 | 28% | None in the result |
| `signed` of seed 31, `sync`, fit 3 | 113% | A way out that began 40 passes after the 80 at rest |
| `commuters` of seed 21, 8×4, fits 0 and 1 | 24% and 105% | A drift that the groups hardly showed |

**The first was at its optimum, and `sync` left it.** 160 more settling passes moved no group by over 1%, while the audit *lost* 0.01% overall. On one block the audit gained 0.2%.
The guess was that a block shortened its step alone, but lifting that bound changed nothing. Training solved with a damping of 1e-5 of the largest eigenvalue, and the owners weighed with 1e-5 of
the diagonal. Where an eigenvalue is 4e-4, that moves the fixed point. With the same matrices on both sides, the unchanged audit gains 0.2% or less in 40 passes, where it had gained 21%.

**For the second, the result must come before the wait.** After any wait, the way out can begin with the next pass. So the center is marked, and put back if the passes from it change little.

| Option | Verdict |
|---|---|
| The audit's own 200 passes | Not built. In the traces with private rows, 45 to 160 settling passes went as far, and they need no second kind of step. |
| Wait until at rest, and then try | Not built. It pays for the wait twice. |
| A new candidate as soon as one fails (kept) | On `signed` of seed 31, `sync` settles for fewer passes than it did with the wait. |
| Trust any searched fit whose drift is tiny | No. Fit 1 on 8×4 drifted 0.02% a pass before its 105%. Only a fit that is still within 30 passes is trusted, and it must be five times as still as before at the last of them. |

**In the third, neighbouring labels gained together**, since they are riders of one station, and groups by hash averaged that away. Workers know no labels, so slices are now sorted by their main component.

| Largest gain | By label | By hash | By likeness |
|---|---|---|---|
| Fit 0 on 8×4, 100 passes | 13% | 3.6% | 6.7% |
| Poisson by `tied`, the three worst of 14 fits, 200 passes | 19 to 21% | 2 to 4% | 5 to 13% |

So likeness is better, and no bound. With groups by hash and a limit of 4%, a fit of `commuters` settled for 871 passes; with likeness and 6%, for 380. The wait had taken 311.

The first version summed the groups over the probe's sample, a third of the slices. **On new seeds it was wrong in 1 of 24 fits by `sync`**: 32% on a 512th, where the sample showed 4%. Now every slice counts. [Every loss](every-loss.md#audits-of-larger-tensors) has the audits on further new tensors, and the price.

A trial saves no version, so nothing would remember one that a recovery cut short. Each epoch therefore keeps its first 30 passes, which count toward the limit. That is now 2,000, since `commuters` on 8×4 needs over 1,000.

## The same trial for the other losses

Check had been the same idea without groups, and it gave up at the first failure. It is now the same code.

- `huber` by `sync` and `average` goes on from a failed candidate. On `signed` of seed 31, four fits took 355 to 1,859 exchanges, and left 1.6 to 5.7% on a 512th.
- A group has too few draws to estimate its zeros, so only its nonzeros count.
- With 666 slices, a 512th is one slice, and `huber`'s sampled steps never let it rest: two fits ran to the limit. The audit is as noisy there, at 95 to 5,500%. So a group has at least 64 slices, and such fits converge by the whole loss and ten groups.
- **The log links on a replicating grid had never been audited, and were wrong.** On `binary` of 0.3 million nonzeros at 4×2×1, `bernoulli-logit` passed the old check at a fit of 0.381, with 6.4% to gain. With private rows it reaches 0.410.

| The trial's step, and its limit | Exchanges | Fit | Left to gain |
|---|---|---|---|
| 1/8, 0.7% | 808 | 0.381 | 6.2% |
| 1/8, 0.1% | 2,245 | 0.389 | 4.2% |
| 0.35, 0.7% | 921 | 0.380 | 6.6% |
| 0.35, 0.1% | 1,338 | 0.385 | 5.6% |
| 1, 0.7% or 0.1% | 808, 930 | 0.370 | 9.6% |

All passed their trials. These short steps neither reach the optimum nor see it, so on sparse data such a fit now ends as `stopped`, without a check.
