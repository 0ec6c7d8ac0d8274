# Every loss on the one route

The [new search](search.md) and [stopping rule](training.md) were tuned on Poisson. Under the other losses they were slower than the release, and
some fits were worse. Figures are single runs at rank 32 in one process, with 4 blocks and 4 searchers, on tensors of a million nonzeros
(`benchmarks/tensors.py`, seed 7). Seconds are CPU time on an overloaded machine, and vary by half. `experiments/general_losses.py` turns the choices off.

| Loss | The release | The new route, untuned | Today |
|---|---|---|---|
| `gaussian` | 0.6969, 4.8 s | 0.6958, 20.5 s | 0.6991, 3.8 s |
| `huber` | 0.5496, 27 s | 0.5456, 105 s | 0.5563, 20 s |
| `bernoulli-odds` | 0.2962, 11.6 s | 0.3007, 27 s | 0.3008, 9.1 s |
| `negative-binomial` | 0.4251, 6.1 s | 0.4253, 14 s | 0.4254, 7.2 s |
| `gamma` | 0.5973, 23 s | 0.5964, 30 s | 0.5976, 10 s |

## Overgrowing in place of redrawing

A trial used to redraw a few components three times, through the replica: 27 passes at 60 ns a nonzero, for at most 24 new tries. Now it fits twice the rank by plain
alternating least squares, and prunes back with the prices of `sparing.py`. The sample is sorted once by each mode, so every product is the fastest of the three loops.

| `gaussian` on `signed` | Fit | Trials | Seconds of search |
|---|---|---|---|
| Redrawing (`search/redrawing.py` at commit 5493808) | 0.6958 | 24 | 19.7 |
| Overgrowing, pruned on the searcher's own sample | 0.6962 in three seeds | 8 to 16 | 3.1 to 5.0 |
| Pruned on the common sample, now four times as large (kept) | 0.6991 in two | 8 | 3.1 to 3.4 |

Which 32 of 48 patterns are the strongest differs from sample to sample. So the choice needs a large sample, which costs one product, and the fitting does not.

`huber` runs the same trial on the signed root of what each value costs the null model. That keeps a pattern of large values near rank one, and gives it the weight that Huber's loss does.
Reweighted sweeps were not tried. Outliers in a dense tensor are shrunk and not removed, and that case was not measured.

## Which losses are searched

Trials that only train on seemed useless, and were taken out for `gamma`, `rayleigh` and the log links. A test then failed: at rank 3, one seed in five of `poisson-log` ends at 0.240, and the others at 0.356.
So the log links keep short fits from fresh starts. All train on the same slices, which saves a costly refit for the score.

| `gamma`, momentum 0.95 unless stated | Fit |
|---|---|
| No search, four seeds (kept) | 0.5969 to 0.5979 |
| Fresh starts on 35 slices | 0.585 |
| On 512 slices, two seeds | 0.5936, 0.5959 |
| Poisson's search, momentum 0.8 | 0.5970, after 43 s of search |

We suppose that multiplicative steps cannot undo the small entries that a sample leaves. The release's three seeds had 0.5973 to 0.5989, so today's mean is 0.05% lower, within the spread.

## The noise was the gauge's

The stopping rule must see 5 parts in 100,000 a pass. The gauge of `negative-binomial` moved by 20 to 40 from round to round, and Huber's by over 100, so fits waited for the window to grow.
We first suspected the steps. But with 32 times the draws in the gauge and groups of 512 slices, the same fit stopped after 23 exchanges, not 40. The gauge used the score's sample,
which follows the margins and seldom meets a cell where the model is large. And a group left out its zeros, so it felt a row's noise at first order.

The gauge now draws its absent cells once, by the model, and has a whole loss for each slice. The sample gives only the ratio to a closed form. That also stops after 23 exchanges, in half the time.
The price is a sample that ages if the model moves far, as under the log links, whose gauge still moves by about 1 in 1,000. Groups under the sampled losses went from 64 slices to 256 at the same time.

Huber's steps now drop the drawn nonzeros too, and bear twice the pace and a momentum of 0.7, with half the draws.

## Momentum for the slices

A visit takes a private row only part of the way, so the rows lagged and pulled the shared rows' momentum back. The log links' cure (`fine_step`) now serves the multiplicative steps and Huber.

| Exchanges | `negative-binomial` | `bernoulli-odds` | `gamma`: fit |
|---|---|---|---|
| The new gauge | 23 | 42 | |
| Slices carried on, and large mini-batches, from a step of 1/4 | 22 | 31 | 0.5952 |
| And a momentum of 0.95, not 0.8 (kept) | 18 | 24 | 0.5976 |
| Starting at the least step, with 0.8 | 21 | 29 | |

`beta:2` on a tiny tensor wandered and never stopped with 0.95, so a beta above 1 keeps 0.8.

That momentum made one "converged" wrong, on a tensor that was not tuned on. A `rayleigh` fit swung over its top, three plateaus in a row halved the step and emptied the window, and one flat round ended it with 3.7% to gain.
Now a long fit keeps most of its window when the step is halved, and the losses without sampled zeros drop their momentum at a small rise. That seed went from 0.643 to 0.667.
And `beta:1.5` on a tiny tensor ended after 13 exchanges on one flat round, 1.1% short, so sampled losses have a window of at least three rounds.

An audit that *lost* 12% showed another fault. Under `bernoulli-odds`, momentum carried the shared columns' scale on, to 1e13 within 160 passes. Extrapolated columns now keep their sums. The same audit then
loses 0.01%, and one on a larger tensor 0.3%. Some entries still grow slowly, and we have not found why.

## Tilts for shared slices

On a grid that replicates the long mode, the log links rested several per cent short ([log-links.md](log-links.md#shared-slices-are-not-cured)), and we had blamed the noise.
It is a bias. Each block's own gradient stays large at the optimum, so any step that a block shortens, or solves with its own Hessian, moves the fixed point.

| Option | Verdict |
|---|---|
| Send each row's Hessian | Not built: the rank times the traffic |
| Linear steps with one Hessian for all | Not built: no guard against the exponential is left, and the step must suit the steepest slice |
| The multipliers of consensus ADMM (kept) | Nothing more is sent. They are lost at a recovery, and grow again. |

`poisson-log` at rank 16 on `visits` of 0.1 million nonzeros, where private slices reach 0.464. The rate is the tilts' growth for slices, and the prior is the step's, both in the slice's mean curvature.

| Grid | Steps | Exchanges | Fit |
|---|---|---|---|
| 1×4×1 | Pooled steps with no tilts | 100 | 0.289 |
| | Rate 0.3, prior 0.1 | 100 | 0.413 |
| | Rate 1, prior 0.5, half steps, momentum 0.7 | 159 | 0.461 |
| 1×8×3 | The old short steps | 45 | 0.413 |
| | Rate 1, prior 0.5, steps of 0.4, momentum 0.65 | 50 | 0.165 |
| | Rate 1, no momentum | 45 | 0.429 |
| | Rate 10, prior 8, whole steps, momentum 0.8 (kept, with a prior of 10) | 60 | 0.459 |
| 1×8×1 | The same | 130 | 0.464 |

Tuning on four blocks misled us into less momentum and shorter steps. With more blocks, one alone knows a slice's steepest direction, and a weak tilt swings. A firm prior with whole steps is what ADMM prescribes.

A layer of one hour then still diverged. It hardly saw a component, its local rows grew to 100,000 there, and the other modes' gradient was taken at those. Each layer's moments now have a floor of 0.05 rows.
A floor of a whole row was stable too, and several times as slow.

`tied` has no center that is the mean of all proposals, so it keeps the short steps, and still ends as `stopped`.

## What is not cured

- Fits of under 30 exchanges spend a quarter to a half of their training within 0.1% of their end. The rule extrapolates the present pace over 200 passes, where the audits find a tenth of that.
- At rank 256, `gaussian` converged after 509 exchanges on `three-large` and 785 on `commuters` (0.3 million nonzeros), and 829 on `signed` (a million). On `signed` of 0.3 million it had not after 800:
  200 spare components chase stray entries, and a group is 4 slices. None was audited.
- With 3 searchers, the trials that only confirm the best model take longer than training. `bernoulli-odds` and `negative-binomial` then take 1.6 to 1.7 times the release's time, for 0.5% more fit.

## Audits of larger tensors

They were audited at commit `56597c8`: single fits in one process, with 4 blocks unless a grid is given. Tensors marked * have 0.3 million nonzeros and seed 7.

| Loss | Tensor, grid | Further gain | On the worst part |
|---|---|---|---|
| `gaussian` | `signed`, 8×4×1 | 0.00% | 0.1% |
| | `three-large` | 0.01% | 2.8% |
| | `commuters` | 0.00% | 0.5% |
| | `commuters`*, 8×4×1×1 | 0.00% | 1.3% |
| `huber` | `signed` | 0.07% | 12% |
| `bernoulli-odds` | `binary` | −0.32% | 9.0% |
| `negative-binomial` | `visits` | 0.03% | 1.1% |
| `beta` | `visits` | 0.15% | 0.8% |
| `gamma` | `positive` | 0.18% | 17% |
| `rayleigh` | `positive` | 0.03% | 3.5% |
| `poisson-log` | `visits`* | 0.37% | 4.2% |
| `bernoulli-logit`, rank 16 | `binary`*, 4×4×1 | 0.90% | 16% |
