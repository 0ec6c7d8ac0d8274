# What analysts ask after the fit

## The problem

A model that worked through a quarter as an analyst found the fit good, and had to write the next steps itself: a table of expected taps, a score on a new week, and a comparison over more than two weeks.

Times here are single runs on two cores of a busy machine.

## `score` is a fit with fixed modes

| Option | Outcome |
|---|---|
| Score in the client | A second solver for each loss, and all rows through one machine. Not built. |
| Read the loss of the job that `assign` runs | It knows only Poisson, and gives a new station a rate of 1e-7, so that one opening would sink the score |
| A warm job with every mode fixed but the riders | Chosen. `--fix` was wanted anyway, and so every loss, datasets and masks come with it. |

Owners ignore proposals for a fixed mode. That alone would bias the rest, since local steps would still lean on the moves that are thrown away. So Poisson takes whole passes, the other losses zero those moves, and the log link's joint Gauss-Newton step leaves them out of its preconditioner.
On a 60 × 8 × 6 table the free modes' gradients then fell to between 5e-7 and 5e-4 of their terms under four losses, where the fixed mode's stayed at 0.5 to 0.75.

The kernel needs columns that sum to 1, so they are scaled over the labels present. The price is that a closed station does not lower the score; `anomalies` is for that.

Two wrong turns. Fits to unrelated data ended as `stopped`, and we suspected the stopping rule, which divides by the gain over the null model. The cause was the check that no converged fit is worse than that model, which a fixed mode rightly can be.
And the predictive fit takes held-out entries out of every row, which is wrong for rows that never saw them. Such a job has none.

| 30 million nonzeros, rank 32, the next week | Seconds | Fit |
|---|---|---|
| A warm fit | 5.8 | 0.2486 |
| `--fix station` | 5.2 | 0.2477 |
| `score` | 5.6 | 0.2476 |
| `assign` | 6.0 | |

On the Bay Area's bike trips, eight weeks' patterns had 0.151 on their own weeks and 0.140 on the next eight, where a warm fit reached 0.159.

## `expected` as a forecast

The next week of those trips by station and hour, from twelve rolling fits of eight weeks at rank 8:

| Forecast | Root mean squared error |
|---|---|
| Last week's counts | 1.163 |
| `expected --per-week` | 0.900 |
| The mean of the same eight weeks | 0.896 |

So it beats the usual baseline, and not a plain mean. Its use is where cells are missing or too sparse for one.

Under a log link or for odds, a sum of the model is no count. There every cell is visited, up to a limit, since a sum of logarithms under the name `expected` would mislead.

## Forty million riders

`benchmarks/large_result.py`, on 400,000 fitted rows repeated a hundred times under integer labels. The factor is 5.1 GB in memory.

| Use | Seconds | GB |
|---|---|---|
| `expected` by station and hour | 0.4 | 0.23 |
| `track` of 13 results, with its page | 1.4 | 0.17 |
| `predict`, 3 cells; a million | 1.3; 12 | 0.23; 0.66 |
| `expected` by rider, beside a compiler on the same cores | 70 | 0.26 |

`predict` used to index every label and keep each row group that it touched. Its first call now turns the lookup round: it indexes the asked labels, and scans the factor's. A second call builds the index, since a loop would otherwise pay for a scan each time.

## Drift

Over twelve rolling windows, two of eight components fell to a similarity of 0.72 and 0.75 with the first, and no step was below 0.9. `track` shows that, but only to someone who runs it and has kept the results.

| Option | Outcome |
|---|---|
| Add up the steps' angles | Needs no file, but noise adds up too, so every component would be flagged in time. Not built. |
| Follow the paths of earlier results | The weekly script keeps no old ones in place. Not built. |
| Hand on the first columns with the warm start | Chosen. As float16 they add half to the shared rows that a warm start sends. Exactly those two components were flagged. |

A flagged component becomes its own first self, or it would be flagged for ever. `strip` leaves the first selves out, since they may hold a handful's pattern that the result no longer has.

## The estimator

Every call is a job, so there is one solver. `transform` under Poisson uses `assign`, whose rows do not depend on the other samples, as scikit-learn's check of subsets demands to 1e-7.
With the default loss it passes all of scikit-learn 1.9's checks, but for that of the array API, which skips itself. They take three minutes, so CI leaves out the slowest. They were not run for other losses.

## A second reading of changed tests

By a model that did not write them. In `test_track.py` the weeks' cards now overlap, which is stricter, since they can no longer be left out as new labels.
The estimator's quick checks at rank 1 are weaker, since one column has no order. That saves CI time, and the tests of the numbers and the full set keep rank 2, so it stands.

## Cases that the manual leaves out

- Where a result's rows are not counts, as under `beta`, `gamma`, `rayleigh` or a strong ridge, `assign` asks for the input. A rider's row does not depend on the other riders.
- `expected` refuses a fit whose `--ridge` has shrunk its sums by over 5%. Under `poisson-log` and the Bernoulli losses, the tensor may have at most 8.6 billion cells. `--beside` takes up to 16.7 million cells, and is read with the result's list of outages, or with that of `--unknown`. `--out` is a local `.csv` or `.parquet` file.
- In `score`: The patterns expect nothing on a `--closed` date.
- `--fix` cannot be combined with `--grid`, `--partition ranges`, `--period`, `--batch`, or the methods `tied` and `average`.
