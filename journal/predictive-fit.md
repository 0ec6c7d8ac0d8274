# A fit that says when there is no pattern

A week of bike trips with each column shuffled has a fit of 0.21 at rank 32, because every bike's row is fitted to its own fifteen trips. A figure that can be
trusted must score entries that the rows have not seen, within 5% of a job's time.

The first method, under the next three headings, is superseded but for its smoothing and its scale. The two in use begin at "Why it was wrong", and "Closing the gaps" has their present form.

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

## Closing the gaps

At 3c045e6 the figure was up to 0.07 too high with several long modes, off for dense data, cost over a quarter of a middling job's processor time, and ignored `--time-limit`.

**One method that is right by construction** was looked for first, and not found.

| Candidate | Why not |
|---|---|
| Hold 10,000 entries out of the job itself (on paper) | A label whose only entry is held gets a row of zeros, so the shared rows need training afterwards. A warm start may have seen them. |
| Always fit afresh | Within 0.016 on all ten Poisson tensors tried, but it is a whole fit on one node. On dense tables it is also further from a second draw than the other method, at 20 times the cost. |
| Never fit afresh | 0.03 too high on a month of trips and on noise, and up to 0.17 on small tensors at twice their rank. No local step undoes a choice of optimum. |
| Subtract a count's part from the slices too, with no refit | 0.07 too low where riders have three trips |

So both stay, and each was mended.

### Shared rows

The errors are of the second method, forced on every tensor, against a true split. All are at rank 32 but the month, at 16.

| What a shared row loses with a count | Month | Half a year | `three-large`, 2M | `wide-two`, 1M | `wide-three`, 1M |
|---|---|---|---|---|---|
| The count's part | +0.049 | +0.021 | +0.012 | +0.030 | +0.036 |
| Times Σp / Σp² of the counts' shares p, a diagonal Newton step | +0.044 | +0.018 | +0.010 | +0.025 | +0.032 |
| The same, with the shares after the subtraction | +0.044 | +0.017 | +0.009 | +0.023 | +0.029 |
| **Twice the part** | +0.028 | +0.014 | -0.001 | +0.004 | -0.003 |

We expected the derived factor to do. It is only 1.1 to 1.4, probably because the count also moved its neighbours' rows in the other modes. So 2, which the first attempt rejected for having no reason, is kept as a measurement.
Where a grid cuts the slices, a block cannot refit them. Subtracting the part once erred by up to +0.02 and twice by up to -0.07, so they take 1.5.

Through real jobs, on another seed and three times the size, as said less true:

| Tensor, rank, grid | 3c045e6 | Now |
|---|---|---|
| `wide-two` at 8, 32 and 64 | +0.010, +0.028, +0.046 | -0.002, +0.002, +0.009 |
| `wide-two`, 32, 2×2×1 | +0.009 | +0.001 |
| `wide-three`, 32, whole and 2×2×2 | +0.029, +0.010 | -0.003, -0.004 |
| `three-large`, 32, 2×2×1 | +0.005 | -0.003 |
| `few-trips`, 16, 1×2×2 | +0.041 | -0.012 |
| `wide-two` shuffled, 32 | +0.060 | +0.016 |
| `wide-three` shuffled, 16 | +0.066 | **+0.042**: -0.010 for -0.052 |

Components that fit only noise still leak. A planted rank of 4, fitted at 8 with five counts for each shared number, was 0.02 to 0.035 too high.

### Other losses

Unless a row says otherwise, a change was judged on 216 fits of seeds 11 and 12, in one process.

| Change | Its own gain |
|---|---|
| A dense tensor's zeros are held out too | `bernoulli-odds` at the true rank: +0.032 to +0.005 |
| A sparse tensor's null model loses the held entry, as the model does | Log links at the true rank: -0.018 to +0.002, and -0.053 to -0.028 on 4,000 nonzeros |
| The same for a dense tensor (dropped) | +0.01 to +0.04 worse for counts: the null model misses a busy cell by its form, and not by noise |
| Afresh up to 100 nonzeros a number, and 500,000 in all | `beta` at twice its rank: +0.087 to +0.004. `poisson-log`: +0.038 to +0.009. It costs about a quarter of such a job's processor time. |
| A sparse tensor's held cells are absent, and not filled, as in a split of the input | Gaussian fits of `signed`, against such a split, in seven runs: median error 0.11 to 0.02, and no longer one-sided. Its heavy tails leave single runs up to 0.16 off. |
| Where a grid cuts the slices, compare two refits on the block | Three losses on 1×2×2: -0.07 to -0.10 became -0.004 to -0.008. `gaussian` went from -0.012 to +0.025. |
| One filling from the saved model, in place of up to 12 (dropped) | A quarter of the cost, but up to +0.08 at twice the rank |

`python -m experiments.predictive_truth 21 22` then ran real jobs on two new seeds, for all ten losses. The table counts those within 0.02 of the gain on new draws, before and after.
Dense truths were first divided by the first draw's deviance, which a few cells decide under `rayleigh`. Dividing by each draw's own was chosen after seeing that, and raised both counts, from 59 to 68 and from 68 to 78 of 120.

| Tensor | At the true rank | At twice that |
|---|---|---|
| Sparse, 4,000 to 30,000 nonzeros, of 48 | 42, 44 | 37, 38 |
| Dense, 144,000 cells, of 20 | 17, 17 | 18, 19 |
| Dense, 18,000 | 18, 19 | 7, 10 |
| Dense, 2,400 | 5, 10 | 3, 3 |

A missing cell is harder to predict than a second draw of it, so small dense tables come out low. Against cells that an independent masked fit left out, `poisson` and `gaussian` on 2,400 cells
were 0.003 to 0.019 low as means of three seeds, and up to 0.075 off singly.

The worst are these. `beta` weighs a few cells very heavily, and was 0.10 too low once. Dense `poisson-log` is up to 0.056 too low. The Bernoulli losses on a small dense table at too high a rank can send odds to infinity,
which a short fit afresh does not do: the figure is then far too high.

### The bias of a fit afresh

Once the search found better fits, nine weeks at rank 8 came out 0.023 too low. These are mean errors over 16 other weeks, and the year.

| | Rank 4 | 8 | 16 | The year, 32 |
|---|---|---|---|---|
| Without a tenth | -0.009 | -0.018 | -0.001 | -0.017 |
| A cooler trial | -0.010 | -0.019 | -0.004 | -0.011 |
| Burman's correction: the job's `fit` less the fresh fit's optimism | -0.001 | -0.002 | +0.028 | -0.005 |
| **Without a twentieth** | -0.006 | -0.010 | +0.008 | -0.011 |

The spread among weeks stayed at 0.01 to 0.02. The counts above and the shares below are from before this change. It left the count on seeds 11 and 12 as it was, and doubles the folds between 10,000 and 40,000 nonzeros.

### Cost

The fit afresh ran on four nodes, since they were idle, and only once the version was saved. It now starts with the search, and runs only the folds that hold 2,000 entries between them.
Above 300,000 nonzeros it holds out only 15,000, which took 0.005 off its bias at a million. The other method samples a fixed 240,000 entries.

| Share of the nodes' processor time, on four | A week, rank 4 | The year, rank 8 | The year, rank 32 | Taps, rank 32 | 75 million nonzeros |
|---|---|---|---|---|---|
| 3c045e6 | 12.5% | 0.5% | 27.5% | 29.5% | 0.2% |
| Now | 12.5% | 0.4% | 7.3% | 7.6% | 0.1% |

Those are means of three seeds on an overloaded machine, so wall time was not compared. The second method still follows the save by one round, since it needs the columns' sums.

## A figure only where it is known

The documented error had been widened three times. On 2,400 cells no method can keep 0.02: the noise of the data alone is about that large. So each estimate now carries an error, and above 0.02 there is no figure.

The measurements are of 218 fits in one process for each pair of seeds: eleven losses on dense tables of 2,400, 18,000 and 144,000 cells and on sparse ones of 4,000 and 30,000 nonzeros, at the planted rank and twice that;
four faint tables; and six sparse weeks at rank 16. The truth is the smoothed model's gain on 5 to 20 fresh draws, over their own deviance (a week's, over its first draw's). The allowances were set on seeds 21 and 22.

| | Figures given | Over 0.02 off | Worst |
|---|---|---|---|
| Before, seeds 21 and 22 | 218 | 89, and 28 by over 0.1 | 1.47 |
| Now, the same seeds | 122 | 7 | 0.034 |
| Now, seeds 23 and 24, which nothing was tuned on | 118 | 6 | 0.034 |
| With [three later repairs](bugs/held-cells-were-a-fibre-or-a-zero.md), seed 27 alone (109 fits) | 56 | 3 | 0.023 |

Of the 100 without a figure on seeds 23 and 24, 44 are all the tables of 2,400 cells. The runs before seed 27 ended a node's folds after 8 s of processor time. That made the figure depend on the machine, so the limit is now 10 folds a node.

| Change | Its own effect |
|---|---|
| Newton steps refit a faint table's slices | Errors of -0.2 to -1.5 became at most 0.014. The multiplicative steps had hardly left their neutral start. The smoothing, our first guess, was harmless. |
| A dense tensor's odds are smoothed as chances, and the prior is in the model's unit | True figures of -5.5, -1.2 and -3.0 became 0.22, 0.18 and 0.32. `predict_smoothed` had taken its prior and its margins from weights that near-certain cells had blown up. So the figure was roughly right, and the scored model was wrong. |
| A missing cell gets back the divergence between the fits with and without it | For a linear fit that turns a left-out cell's error into a second draw's. `gaussian` on 2,400 cells at twice the rank: -0.19 to -0.06, with more folds. Taken at the model's expected value it added up to 0.03 too much under `huber` and 1.0 under `beta:0.2`, so it is taken at the observed one for signed losses, and never exceeds the cell's loss. |
| Folds do not overlap, and go on until two standard errors are 0.011 | The standard error of a sparse week falls from 0.008 to 0.005 |
| Half of the optimism, times the part held out, is added back | +0.006 on such a week |

The error is two standard errors of the held entries' gains, plus allowances. Those are half of that divergence; on dense data [a part of the optimism](bugs/spare-components-inflated-the-predictive-fit.md), since spare components are chosen for their noise;
and for a fit afresh 2% of the optimism, and any gap above 0.015 between its `fit` and the version's.

**Ranks.** A rank without a figure is compared by its estimate, [less its bias](bugs/a-rank-that-fitted-outliers-was-kept.md). Its estimate less its error was over 0.02 above the truth in only 2 of the 100, but [chose worse](bugs/a-rank-without-a-figure-paid-its-whole-error.md). Keeping the smallest rank whenever a figure is missing was rejected on paper: it would give rank 1 for a small table with four plain patterns.
Showing the range was dropped, since under heavy tails the truth lay outside it too often.

**Cost.** A tensor of a few thousand nonzeros takes up to 20 folds where it took 4: about 2 processor seconds for 0.4 at rank 4, and by its folds about 14 for 5 on a week at rank 16. They run beside the search on up to four nodes, but the result waits for them.
Tensors that are too small for any figure take no more folds than before, and nor do large ones.
