# A fit that says when there is no pattern

A week of bike trips with each column shuffled has a fit of 0.21 at rank 32, because every bike's row is fitted to its own fifteen trips. A figure that can be
trusted must score entries that the rows have not seen, within 5% of a job's time.

The first method, under the next three headings, is superseded but for its smoothing and its scale. The one in use begins at "Why it was wrong".

## What is held out

Holding entries out of the job itself would be exact, and would make every result worse or take a second fit. So the long mode's rows are fitted again on a sample,
which the kernel does in milliseconds. The other modes have still seen the held-out entries. Their rows are sums of counts, so an entry's own part can be subtracted.

To judge that, a tenth of the trips was kept from the whole fit and scored with the same smoothing. That is the "truth" below. All at rank 32, in one process.

| Estimate | Week | Week, shuffled | Month | Month, shuffled | Year | Year, shuffled |
|---|---|---|---|---|---|---|
| `fit` | 0.284 | 0.223 | 0.218 | 0.109 | 0.233 | 0.026 |
| Rows refitted; best smoothing of 48 | 0.129 | 0.063 | 0.143 | 0.030 | 0.217 | 0.006 |
| The same, less each entry's own part | 0.084 | 0.029 | 0.126 | 0.021 | 0.214 | 0.006 |
| Its truth | 0.023 | 0.000 | 0.079 | 0.000 | 0.205 | 0.000 |
| **Fixed smoothing, less each entry's own part** | 0.024 | -0.070 | 0.122 | -0.014 | 0.212 | 0.001 |
| The same, less twice its part | -0.042 | -0.125 | 0.100 | -0.029 | 0.210 | 0.000 |
| Their truth | -0.161 | -0.260 | 0.043 | -0.140 | 0.204 | -0.025 |

The first guess was that tuning the smoothing on the held-out entries is harmless, with two numbers against thousands of entries. It is not: heavy smoothing removes the
penalty for overfitting and keeps the leak, so noise scored 0.03 and the week preferred rank 32 to rank 4 (0.084 to 0.075; the truth is 0.023 to 0.069).
With light, fixed smoothing no shuffled tensor scored above 0.005, and the week prefers rank 4. It costs a good model under 0.01, and a result needs no further numbers to predict.

The leak that remains is the other modes' choice among optima, which no subtraction undoes. It is close to their number of entries over the number of counts, in nats a count.
Subtracting that was not tried on tensors with several long modes, where it would be far too much, and is not done. Subtracting twice an entry's part has no reason behind it.

Whole entries are held out, not single counts, so that the figure does not depend on the unit. That loses what repeated taps say of each other: 0.367 against a truth of 0.415 on
invented taps with three very busy cards.

## The scale

The deviance of a thinned tensor grows with the thinning, so the share on a tenth would be far below `fit` even for a perfect model. The gain for each held-out count is divided by the
whole tensor's deviance for each count instead.

## Other losses

They have no additive rows, and absent cells matter. Holding out a quarter of another mode's labels leaves two whole tensors, so the existing steps and scores serve unchanged. It is a harder
task, and nothing is subtracted from the other modes: a Gaussian fit to shuffled values with heavy tails scored 0.024, of a fit of 0.037, and one to normal noise 0.004 to 0.014, of 0.029.

## Why it was wrong

Three faults showed against truths that were computed from exported factors alone.

| Input | Said | True | Cause |
|---|---|---|---|
| A week of trips, rank 16 | 0.06 | -0.06 | The shared modes had chosen their optimum with the held-out trips in view |
| One rider with 90% of the counts | 1.000 | Below the fit | The gain for each count in a sample without that rider, over the deviance for each count with them |
| Eight patterns on few labels, `gaussian` | Rank 4 | Rank 8 | Holding out labels removes a pattern's main station, which is a harder task than predicting a trip |

## Two methods

**Few entries for each shared number: fit afresh.** No subtraction undoes a choice of optimum, so the tensor is gathered and fitted without a tenth, by one trial and at most 20 exchanges.
That scores the rank and not the very model, and a tenth less data makes it 0.005 to 0.015 too low.

**Many entries: `fit` less its optimism.** `fit` is exact, and only the loss from leaving an entry out of its own slice is sampled. That is small and alike among slices, where the gain is neither.
Giant slices have next to none for each count, and are left out of the sample. The rider with 90% now gives 0.642, of a fit of 0.655.

Rejected on paper: holding entries out of the job (a second convergence, or a worse result), and out of the search (a warm fit has none, and a large tensor's winner is not the final model).

The border was first 15 nonzeros for each number. All at rank 32, as `predictive_fit` / true:

| Trips, and nonzeros for each number | Border at 15 | At 40 |
|---|---|---|
| A month, 3 | 0.042 / 0.029 | 0.034 / 0.034 |
| Half a year, 16 | 0.176 / 0.160 | 0.157 / 0.160 |
| Invented taps, 27 | 0.408 / 0.409 | 0.392 / 0.409 |
| The year, 33 | 0.214 / 0.214 | 0.199 / 0.212 |
| The year shuffled, 35 | **0.005 / -0.023** | -0.022 / -0.027 |

Only 40 keeps all within 0.02, and it costs time. CPU seconds on each validating node, on a busy machine: 0.12 to 0.15 for a week of trips, and 0.75 for the year or the taps at rank 32.
That is about a tenth of those jobs, and up to a fifth: **more than the 5% that was wanted**. The other method takes 0.01 s for the year at rank 8, and 0.016 s on a block with the weekly tensor's
shared modes and sample. Neither adds a round.

Nine other weeks, which nothing was tuned on, as means:

| Rank | 2 | 4 | 8 | 16 |
|---|---|---|---|---|
| `predictive_fit` | 0.043 | 0.049 | 0.005 | -0.069 |
| True | 0.046 | 0.054 | 0.011 | -0.063 |

In all 18 weeks, the rank with the highest figure was truly within 0.005 of the best, but for one tie.

Above 2 million nonzeros a fit afresh would take seconds, so tensors with several long modes keep a leak. `wide-two` has 0.114 against 0.092 at 3 million nonzeros, and `wide-three` 0.070
against 0.043. Fitted afresh, `wide-two` with half a million has 0.085 against 0.092.

## Events, cells and fillings

| Tried | Said / true | So |
|---|---|---|
| Whole cells as zeros, Poisson, a dense table, rank 8 | 0.077 / 0.453 | A cell is missing, not zero. Filled from the model: 0.394. |
| Whole cells, filled, `gaussian` on six sparse patterns, ranks 3, 6 and 12 | 0.019, 0.061, -0.084 / 0.044, 0.091, 0.037 | A pattern's busiest cell cannot be predicted from the others. Single events give 0.047, 0.093 and 0.035. |
| A tenth of the nonzeros of a half-full slice, `bernoulli-logit` | 0.237 / 0.306 | Zeros are never held, so the row shrinks. One in 100 gives 0.295. More refits and a paired baseline, the first guesses, changed nothing. |
| At most 6 fillings from zero, `huber`, dense, from a neutral row | 0.263 / 0.319 | From the saved row 0.283, and with 12 fillings 0.303 |
| No term for the shared modes, `gaussian`, 100 × 15 × 12, rank 8 | 0.528 / 0.480 | Scaled by all rows over the slices' rows: 0.508. That is an estimate, and the one part that is not held out. |

Small whole numbers are taken for events because tables of counts are the usual input. Amounts of money would look predictable if each cent were held out singly, so a mean of 2 or more is not.

## Every loss

`python -m experiments.predictive_truth 4`, a seed that nothing was tuned on: `predictive_fit` less the gain on a second draw, at ranks 4 (the planted one) and 8. One draw each, so the truth is noisy too.

| Loss | Sparse, 41,000 nonzeros | Sparse, 4,000 | Dense, 18,000 cells | Dense, 2,400 |
|---|---|---|---|---|
| `poisson` | +0.005, +0.011 | +0.004, +0.016 | +0.003, -0.025 | -0.025, -0.093 |
| `gaussian` | -0.016, -0.025 | +0.081, +0.066 | -0.021, -0.007 | -0.071, -0.123 |
| `huber` | -0.020, -0.034 | +0.051, +0.036 | -0.004, +0.024 | -0.050, -0.068 |
| `gamma` |  |  | -0.012, -0.005 | -0.070, -0.050 |
| `rayleigh` |  |  | +0.006, +0.009 | -0.272, -0.291 |
| `negative-binomial` | +0.004, +0.006 | +0.000, +0.016 | +0.000, -0.007 | -0.009, -0.043 |
| `beta` | +0.021, +0.028 | +0.026, +0.031 | +0.002, -0.034 | -0.006, -0.059 |
| `bernoulli-odds` | +0.002, -0.006 | -0.004, +0.001 | +0.033, +1.707 | -0.016, -0.382 |
| `poisson-log` | -0.008, +0.041 | -0.026, -0.006 | -0.026, -0.041 | -0.146, -0.175 |
| `bernoulli-logit` | -0.011, +0.022 | -0.026, -0.033 | +0.008, -0.056 | -0.057, +1.201 |

In a small dense table a missing cell is harder to predict than a second draw of it, so the figure is mostly low there. `bernoulli-odds` at too high a rank sends some odds to infinity,
which only a zero would show, and zeros are not held out. `gaussian` with 4,000 nonzeros is noisy: five other seeds average 0.066, as their truths do.
