# A search at half the cost

**The problem.** At `fe49e0b7` the search took 58 to 90% of a fit with several large modes, and 5 s of a cold weekly fit on 499 machines. A searcher held a dozen copies or more of every shared row. [An early end](a-search-that-comes-to-rest.md) had cost up to 1.4% of the fit.

**The decision.** Budgets stay fixed, and are smaller.

| Tensor | Before | Now |
|---|---|---|
| Wide: a shared mode has over 32,768 rows | 20 to 40 trials on all rows or on groups | One generation and at least three trials, which begin on the busiest rows or on groups |
| Rank 16 or less, and over 50,000 nonzeros | 40 trials | 20, as at rank 32 |
| 12 searchers or more | Three generations | Two, with the first heats spread three times further down |
| A searcher's rows | All | At most the 131,072 busiest of a mode. Under a signed loss, those with 90% of the squared margins. |

Unless stated, figures are of one process on a busy Xeon. Seconds are processor time of the search, and fits are after training, in per cent of the first column's mean.

## Whole commands

`benchmarks/search.py`, `fe49e0b7` and `a43e1084` in turns on a quiet 32-core EPYC, seeds 1 to 3, on tensors from a seed that nothing was tuned on. The wide ones have 30 million nonzeros at rank 16, and ran side by side on five cores each. `a43e1084` still kept rows between visits (see below), which samples of this size hardly use.

| Case | Whole, s | Search, s | Mean fit; worst run | Peak, GB |
|---|---|---|---|---|
| `skewed-three` | 44.1–53.1 → 13.6–14.7 | 37–48 → 4.9–6.1 | 99.89; 99.80 | 2.8–3.0 → 2.5–2.6 |
| `skewed-four` | 32.7–42.4 → 18.4–19.3 | 19–29 → 7.6–8.3 | 99.99; 99.97 | 1.4–1.5 → 1.6–1.7 |
| `three-large` | 34.1–42.7 → 19.3–20.1 | 24–30 → 6.4–7.5 | 99.88; 99.80 | 1.2 → 1.4 |
| `routes` | 30.7–35.3 → 14.5–14.7 | 23–26 → 4.1–4.7 | 99.24; 99.19 | 1.3–1.4 → 1.4 |
| `skewed-three-gaussian` | 41.8–48.2 → 13.2–13.8 | 34–42 → 3.7–4.3 | 99.99; 99.99 | 7.8–7.9 → 3.1–3.2 |
| `neighbourhoods-large`, 32 cores | 5.9–6.2 → 5.5–5.9 | 1.7–1.8 → 1.3–1.4 | 99.91; 99.78 | |
| `lines-large`, 32 cores | 7.1–7.5 → 6.5–6.7 | 3.3–3.6 → 2.3–2.4 | 99.78; 99.65 | |
| Four raw weeks of 2 million riders, 32 cores | | **1.3–2.0 → 1.7–1.9** | 100.12; 100.04 | |

On the raw weeks, two of the earlier searches ended after one generation because half of the trials agreed. With the wider heats fewer agree, so the search is no quicker there, and fits better.

## Wide tensors under the Poisson loss

One searcher, two seeds, 3 to 10 million nonzeros. Each cell has the seconds and the fit.

| | `skewed-three` | `skewed-four` | `routes` | `wide-two` | `wide-three` |
|---|---|---|---|---|---|
| Five earlier trials | 9.2, 100 | 12.4, 100 | 21.6, 100 | 9.7, 100 | 27.7, 100 |
| One on the 16,384 busiest rows, and four memories on all | 3.0, 99.85 | 3.8, 99.89 | 2.5, 98.20 | 1.4, 98.91 | 2.6, 99.21 |
| **That, and one cool round on all** | 3.3, 99.90 | 4.3, 99.89 | 4.2, 99.39 | 2.2, 99.67 | 5.2, 99.70 |
| Twice the rounds at both levels | 4.5, 99.94 | 5.5, 99.97 | 6.2, 99.13 | 3.3, 99.94 | 8.7, 99.90 |
| Four searchers, two generations | 10.8, 99.96 | 15.3, 100.00 | 19.1, 99.78 | 9.1, 99.94 | 27.4, 99.91 |

With two generations, `skewed-three` at 30 million took 16.5 s on four cores, 8.4 of them in the search. With one, and the cheaper excerpts, it took 12.9 s. So the second was dropped, which costs `routes` about half a per cent.

The rows that a searcher does not hold are tied into one, since their entries still tell of the other modes. The held ones are chosen by the whole tensor's margins, and not by each sample, so that scores compare. Of the cases above, `three-large`, `skewed-four` and `routes` have a mode over the limit. **No fit was measured on modes of millions of rows.**

## Wide tensors under the Gaussian loss

A component's squares lie in the busy rows, and training solves the others in a pass. Two searchers, one seed, rank 16:

| Held rows | `skewed-three` | `skewed-four` | `routes` | `wide-two` |
|---|---|---|---|---|
| All | 15.7, 100 | 25.2, 100 | 16.8, 100 | 8.8, 100 |
| 90% of the squares, and at least 16,384 | 13.4, 100.00 | 20.6, 99.98 | 12.0, 100.04 | 5.9, 99.95 |
| **The same, and at least 4,096** | 7.2, 100.00 | 12.6, 99.99 | 9.5, 100.03 | 4.6, 100.00 |

With 40 planted boxes on evenly used labels the fit was unchanged. On `skewed-three` with every value set to 1 it was 99.8, and training took 43 exchanges in place of 7.

The rest of the gain is plain. The loops over cells now prefetch large rows, and rows of 16 bits are sorted by radix. A signed sample takes heavy slices whole, so on a skewed tensor it was far over its size. Dropping the unheld rows' entries where it is cut, and halving the common sample's limit, took the peak on four cores from 4.4 to 2.6 GB.

**Lowering the heavy slices' chances instead failed.** The search fell to 1.6 s and the peak to 1.8 GB, but it missed their components. Training took 53 exchanges in place of 8, and ended 0.35% lower.

## Small tensors

Four searchers and four seeds. Each cell has the seconds, the mean fit and the worst run.

| | Bike trips, rank 8 | Metro, 8 | 200 riders, 8 | `neighbourhoods`, 32 | `lines`, 16 | `commuters`, 24 |
|---|---|---|---|---|---|---|
| Before | 5.5 | 9.3 | 1.06 | 3.2 | 4.7 | 4.1 |
| **Half the trials** (taken below rank 32, above 500,000 nonzeros) | 2.6, 100.06, 100.02 | 4.7, 100.05, 99.98 | 0.63, 99.69, 99.51 | 2.1, 99.84, 99.71 | 2.9, 99.89, 99.77 | 2.7, 100.00, 99.97 |
| One round for a child | 3.0, 99.99, 99.83 | 5.6, 100.11, 99.99 | 0.77, 99.87, 99.71 | 2.3, 99.85, 99.64 | 3.9, 99.85, 99.70 | 2.8, 99.98, 99.92 |
| Half the memories | 3.1, 99.83, 99.72 | 5.3, 100.10, 100.02 | 0.90, 99.76, 99.53 | 2.5, 99.66, 99.60 | 4.1, 99.85, 99.67 | 2.5, 99.95, 99.82 |
| Four inner steps in place of eight | 5.1, 100.03, 99.98 | 7.1, 99.55, 99.39 | 1.18, 99.94, 99.61 | 3.2, 99.98, 99.88 | 4.7, 99.93, 99.81 | 4.4, 99.97, 99.89 |
| Slices' rows kept between visits | 4.1, 100.05, 100.02 | 5.5, 100.03, 100.01 | 0.91, 99.97, 99.62 | no change | no change | no change |

The 200 riders lost over 0.3%, so small tensors keep their trials. With half of them, two tests on such tensors also failed (`test_no_512th_of_a_few_riders_gains_a_quarter_more`, and `test_few_slices_with_many_patterns_are_each_at_rest` under `bernoulli-odds`). Their fits ended as `stopped`, so on tiny tensors convergence depends on the start. It was [the tests' limit of 400 exchanges](squares-on-wide-tensors.md#weak-patterns-that-ended-as-stopped) that stopped them, which a job does not have.

We first drew the line at 50,000 nonzeros, and two more tests failed above it. Beside three giants, with 61,000 nonzeros and two searchers, 2 of 24 seeds ended over 2% short with half the trials, and none with all. A fit of 118,000 nonzeros with weak patterns ended as `stopped` after 400 exchanges, though its fit was 1% higher than that of the one that converges. The line is now at 500,000. We did not measure how often half the trials miss a pattern above it.

We took the last row for a free gain, and built it. Then a table with hubs converged far short of its planted model, and a fit under `beta` ended 1.5% lower. Both recovered without it. It is in `experiments/rows_kept_between_visits.patch`.

## The weekly fit

Sixteen searchers, two seeds, 21 to 30 million nonzeros, rank 32.

| Generations | A raw week | `neighbourhoods` | `lines` |
|---|---|---|---|
| Three, as before | 30.4, 100 | 17.1, 100 | 31.6, 100 |
| **Two** | 21.0, 100.08 | 13.2, 99.92 | 22.9, 99.86 |
| One | 13.5, 100.10 | 8.5, 99.78 | 14.4, 99.64 |

Only one generation halves the cost, and it loses over 0.3% on `lines`. We had expected the trials' training to be the cost. It is a sixth to a quarter, beside grouping, scoring and cutting the samples. For one searcher on the raw week, grouping fell from 0.49 to 0.22 s, by one native walk over at most 160 entries a row. With 100 a row the best score fell by 0.4%. An excerpt is now copied in runs, and sixteen took 0.65 s where 24 took 1.7 s. Starting the score's rows from the step before it saved nothing.

## What stands in the way

The two points on `gaussian` and the fits that ended as `stopped` were [taken up later](squares-on-wide-tensors.md).

- On 499 machines at `657ee745`, gathering the samples took 1.5 to 2.0 s of the search's 5.0 to 5.6, with 0.6 to 0.9 s of processor time. Each later generation took 1.05 s. A trial needs the common sample only at its end, but a searcher takes its contrast and its hubs from it first.
- On the wide tensors, loading and training are now over half of the command.
- `three-large` has nothing for the Gaussian loss to find: the fit is 0.00006. Neither commit converged in 45 s, and a run of this one had not in eight minutes.
- Under `gaussian` every node still has its own replica and its own samples.
- A searcher still loads every label and margin, and a warm start's earlier rows are loaded whole.
