# Unknown cells

A dark station was fitted as an empty one. With 3% of station-hours dark, the darkest thirtieth of the stations came out 5% low over eight weeks, and 10% over one.
Figures are from 4 cores of a machine with a load of 30. "Hangzhou" is its metro's 80 stations × 25 days × 108 slots (Xinyu Chen's `transdim`, from doi:10.5281/zenodo.3145403), with 40% of station-days hidden, at rank 30.
Its error is the mean relative one over the hidden cells that are not zero.

## What a weight means

For Poisson, `w·m − x·log m`. That is `w·f(x/w, m)`, which also gives the exact likelihood under `negative-binomial` and `poisson-log`, so every loss takes that form.
Binary data cannot, since `x/w` is above 1 and the loss then has no floor. `w·f(x, m)` would only discount the cell, and leave the odds too low. So zeros weigh `w` and ones weigh 1.

Under `huber` this form fills in sparse counts too low. A count of 1 becomes `1/w`, but pulls no harder than `δ`, while all the zeros pull as before.
A tester (model-run) minimised the same loss with dense L-BFGS in SciPy: 400 x 20 x 24 Poisson counts, rank 2, `δ` = 1, four stations at a weight of 5/8, one seed.

| Cells with counts | Those stations' total over that in the fit of the complete data | The same in SciPy |
|---|---|---|
| 5% | 0.763 | 0.754 |
| 21% | 0.879 | 0.880 |
| 78% | 0.987 | 0.987 |

So it was the loss and not the solver, and [the loss was changed](bugs/huber-filled-in-counts-too-low.md).

## Where the mask lives

The options keep the list unfolded, since a dataset's fits have other windows and modes. 120,685 outages take about 250 kB of `result.json`.
The coordinator folds it, because the null model needs the whole mask beside the whole margins, and each block keeps its part as a field. So copies, samples and runs of slices carry it, and there is no new stored file to repair.
`verify` folds by its own, plain code, and fits its own null model. It shares the reading of the list, the period, and the dropping of dark rows.

Rows inside a dark range are left out and counted. Keeping them would count them twice, and where the weight is 0 the loss has no floor.
A refusal would stop a weekly job for a log that is some minutes off. Leaving out what is declared unobserved biases nothing. A wrong time zone shows in the count.

## Poisson: filling, and not dividing

Dividing each shared row by its exposure is additive only where all blocks lack the same cells, and two masked modes that move at once overshoot, which the momentum does not bear. I did not build that.
Adding the unobserved cells' expected counts is plain EM on any grid. Private rows are fitted to their observed share in the kernel, and nothing is added for each nonzero.
Without a mask, a pass of five inner steps took 49.6, 49.7 and 57.1 ns a nonzero, against 54.4, 50.0 and 51.3 at 6a687fa. The machine was too busy to tell them apart.

Filling moves a row's level only by its observed share, and one station is nothing to the stopping rule. Fitted over observed counts, for stations observed for an eighth, on one day in seven, and for a fiftieth:

| | Cold | Warm, from half their level |
|---|---|---|
| Filling | 0.99, 0.92, 1.01 | 1.20, 1.23, 0.69 |
| The filling follows what was seen of the row, up to a pace of 0.75 | 1.00, 1.01, 1.00 | 0.98, 0.99, 0.98 |

The second is used where slices are private and not masked, and there is no ridge. Elsewhere such rows are still slow.

## A mask on the slice mode: two wrong guesses

Tests at rank 3 passed. Then the survey happened to make Hangzhou's stations the slices, and the fit "converged" at 0.82 where it should be 0.92, with errors of 13 to 80.
I blamed slices whose component lies on their own dark days, where a few counts set an entry thousands of times too high.

| Tried, two masks each | Fit | Error |
|---|---|---|
| A floor of 0.03, 0.2 or 0.5 of the mean on a slice's shares | 0.64 to 0.80 | 0.64 to 8.8 |
| The same as a proximal step (`experiments/held_masked_slices.patch`) | 0.68 to 0.86 | 0.43 to 1.0 |
| One mini-batch a pass | 0.919 | 0.20, 0.22 |
| That with the proximal step | 0.89, 0.90 | 0.39, 0.40 |

What found it was starting from a good solution and printing each step: `sync` rose, and `elastic` fell. A mini-batch of a few stations has those stations' gaps, and the replica took them for the days' pattern. The huge entries were an effect.

## The search

One process, two searchers, two masks. Without a mask the search takes 15 s.

| Slices are slots | Search, s | Fit | Error |
|---|---|---|---|
| None | 0 | 0.915 | 0.197, 0.200 |
| On a sample filled from the null model | 16 to 17 | 0.919, 0.920 | 0.202, 0.203 |
| Annealing divides by the exposure | 4.4 to 6.1 | 0.923, 0.922 | 0.191, 0.192 |

Filling is left for the trials by least squares. With stations as slices, the days' exposure needs the slices' rows: with their lengths in their place, four masks gave 0.903 to 0.910 and errors of 0.26 to 0.38, and with the rows 0.916 to 0.921 and 0.20 to 0.22, in 18 s.
A sparse tensor that has lost under 5% is searched without the mask, and each row is then raised by the null model's ratio.

Hangzhou's whole file got the stations as slices, because the survey takes rows that were left out for rows that it has not seen, and so overstates a sorted mode. Its errors were 0.199 and 0.313, in 10 s.
A better estimate would not help a city with more stations than slots. So a small table is now sliced along a mode that the mask leaves whole, even one a quarter as long. Nine masks then gave 0.184 to 0.195, in 5.3 to 7.8 s on 3 busy cores.

Where there is no such mode, or the list names a dataset's long column, the slices are still masked. There a filled sample gave 0.203 to 0.210, and no search 0.183 to 0.201 in 2.5 s.
But on twelve further tables at rank 12, no search was better by up to 0.010 of fit and once worse by 0.017, on sharp planted patterns. So the search stays.

### Slices with gaps, mended

The search had the fault that training had had. Its running average weighs the latest slices most, and so has their gaps, but it was divided by the exposure of all slices.
It was also softened before that division, which raised what a component had on its own dark days. Now each mini-batch gets the expected counts of its own slices' gaps (`search/gaps.py`), and nothing is divided.

| Hangzhou, stations as slices | Fit | Error | Search, s |
|---|---|---|---|
| Station-days hidden, four masks: dividing | 0.914 to 0.920 | 0.199 to 0.254 | 21 to 22 |
| Filling each mini-batch | 0.917 to 0.923 | 0.190 to 0.195 | 14 to 15 |
| The same masks with slots as slices, which have no gaps | 0.919 to 0.923 | 0.188 to 0.191 | 6 to 8 |
| Filling, eight further masks | 0.918 to 0.921 | 0.184 to 0.191 | 14 to 15 |
| Station-slots hidden, two masks: dividing | 0.910, 0.919 | 0.264, 0.227 | |
| Filling | 0.919, 0.921 | 0.206, 0.209 | 15 |

Four sparse tensors of 3,000 masked slices got the same fits both ways. Where slices have no gaps of their own, annealing still divides.

## Only the given cells

No sum has a closed form, so Poisson takes the multiplicative steps, and reached the planted loss on 8 seeds of 8 without a search. The others needed more:

| | Before | Change | After |
|---|---|---|---|
| `gaussian`, 400 × 40 × 30, 4 to 6% given | 4 of 8 seeds ended 1 to 18% short of the planted model | The log links' short fits as trials | None |
| `poisson-log`, the same | 7 of 8 diverged or rested far short | Those trials, and no step moves a cell's logarithm by over 1 | 2 of 8 |
| | | The log links' prior | None; 0.3 to 4% short of a planted model that is not of its form |
| `gaussian`, 10,000 × 1,000 × 12 with a mean of zero, 23 cells a slice | Fit 0.56; held-out error 8.1, where the values' spread is 2 | A ridge of 0.02, 0.1 or 0.5 of the given share | Fit 0.82, 0.97, 0.88; error 1.6, 0.51, 0.96 |

So the trials now take a ridge of 0.1. Training has only the user's. On ratings with a mean of 3.5 and a noise of 0.3, that took the held-out error from 0.70 to 0.43.
That did not cure the tensor with a mean of zero, whose trials were too short and saw a third of the cells. Held-out errors on three such tensors, where 0.36 is the best that was seen:

| Trials | Ridge | Error |
|---|---|---|
| 8 passes over 76,000 cells | 0.1 | 7.5, 5.8, 3.4 |
| 33 passes | 0.1 | 7.0, 4.2, 3.4 |
| 8 passes over all 224,000 | 0.1 | 1.7, 0.36, 2.1 |
| 28 passes over all | 0.01 | 2.1, 2.2, 1.9 |
| | 0.03 | 0.36, 0.36, 1.7 |
| | 0.1 | 0.36, 0.36, 0.36 |

The last is used. On six tensors that it was not tuned on, errors of 1.5 to 6.5 became 0.35 to 0.37. In one process the fit takes 15 to 17 s, and took 4 to 13.

## The targets

| | Time, against the same fit without the list | Bias of the darkest thirtieth |
|---|---|---|
| 8 weeks, 26 million taps | 1.17, 1.11, 1.13 | +0.02% |
| 1 week, 33 million taps | 1.22, 1.15, 1.04 | −0.05% |

On a mask that nothing was tuned on, Hangzhou's errors were 0.184, 0.187 and 0.191 in 4.7 to 4.9 s. pyttb's were 0.185 to 0.187 in 32 to 35 s, at a slightly lower loss. Its runs came after ours, and not in turn.
Nothing was run at full size or on separate machines.

## A second reading of changed tests

By a model that did not write them. `test_buckets.py` now also requires the cells that sum to 0, and is stricter. In `tests/cli/test_unknown.py`, three standard errors suit a station's total better than a flat 4%,
and the control of "an outage is no change" at 0.96 still lies below the 0.97 that the declared fit must pass. None was weakened without need.
Another such model read `test_a_row_is_dark_if_all_the_time_that_it_may_stand_for_is`. It now draws seconds and minutes beside quarters and hours, and still demands the exact rows, so it is stricter.

## Left

- Faint tables under `gamma` and `negative-binomial` take 370 to 870 exchanges with a mask, and 9 without, since `FaintSteps` knows none.
- The list travels with the options to every reader, and is written with every change of the job's record. The mask goes to every node. Neither was measured on many nodes.

## Cases that the manual leaves out

- A label such as `N/A` is refused, since it may mean one station or all. So is a column without a name, unless it numbers the rows or another column is a mode.
- A column of the list that is no mode is a remark. In a dataset it stays one, even if later files bring a column of that name.
- A mode of another column of dates than `--dated-by` gets the outages if every row has the same date in both. It is refused if only most have, or if nine rows in ten have a date up to a week later or earlier, as with a day of settlement. Such a column's hours are refused if most rows have the same date, and an outage begins or ends within a day.
- Without a mode that tells the weekday, weeks begin with `--since`, or else on Monday. The fit is refused if that leaves nothing of a label, or only weekdays that are unlike the period's.

## Accuracy and time of whole commands

These are three runs of each whole command, on 4 cores of a busy machine.

    python benchmarks/unknown_cells.py outages WORK
    python benchmarks/unknown_cells.py hidden WORK --table hangzhou-metro.parquet

| Case | Fitted by | Error | Seconds |
|---|---|---|---|
| 26 million taps with 3% of station-hours dark, rank 32: the darkest thirtieth of the stations | Plain `fit` | −5.1% | 4.7–5.4 |
| | `--unknown` | +0.02% | 5.3–6.3 |
| Hangzhou's metro with 40% of station-days hidden, rank 30: mean relative error there | `--unknown` | 0.184–0.191 | 4.7–4.9 |
| | pyttb 1.8.6, masked `gcp_opt` | 0.185–0.187 | 32–35 |

Hangzhou's counts are from Xinyu Chen's `transdim`, which takes them from doi:10.5281/zenodo.3145403.
