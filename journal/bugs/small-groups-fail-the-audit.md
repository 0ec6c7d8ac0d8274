# A converged fit of a small tensor fails the audit on a 512th of its slices

Status: fixed. [The audit has a floor, and a rest on sampled zeros is confirmed](../confirming-a-rest.md). The rest of this page is as it was while the bug was open.
Cases: fits-14, fits-15, fits-16, fits-17a, fits-17b

**Found by** the suite, and again by independent testing of the fits (model-run). After "converged", 200 passes may gain 25% on any 512th. With 600 to 2,000 slices, that is one to four of them, and they gained from 26% to 1,800%. The whole gained at most 0.2%.

**Cause.** Two real shortfalls under `poisson`, which are mended, and the ratio itself.

- **The slices' rows lagged.** A visit mostly took one inner step, which moved a row less than its tolerance. So the momentum carried only the shared rows. On one tensor 40 exchanges went as far as 85 plain passes, while the rule counted 509, and took the pace for a sixth of what it was. The audit then left a saddle that the fit never reached the end of, and one group gained 124% even against a tenth of the mean group's gain.
- **A falling pace was counted on.** A group's pace is a ratio to its gain, so it falls steeply as a small group's gain leaves zero: by 1,000 times in three rounds. The rule took that fall to go on, and stopped after 5 or 6 exchanges.
- **The ratio divides by a gain that passes through zero.** One rider had gained 0.04, where the mean is 10.6, and gained 0.01 more.

**Fix.** Below 32,768 slices the rows' tolerance falls in proportion, to a fortieth (`CLOSEST` in `control/controller.py`), and while any group's gain is negative, the fastest group's pace counts as measured (`control/stationarity.py`). Larger tensors take the same steps as before.

Fits that fail the audit, in one process on fresh seeds:

| Tensor | Before | Closer rows | Both changes |
|---|---|---|---|
| 600 riders, 20 seeds | 8 | 0 | 1 |
| The bike trips, 12 | 5 | 2 | 2 |
| 2,000 riders, 12 | 1 | 2 | 2 |

On the real programs, fits-16's saddle (139%) was still there with closer rows alone (154%), and is at 2% with both.

The closer rows showed that `assign` stopped too soon: it gave a card 0.28 and 0.80 where the optimum and the result have 1 and 0. Its tolerance is now 1e-4, which took at most 8% more time at ranks 4 and 16.

**What failed.** The first guess was that the audit leaves the saddle because it lifts entries off zero. With a lift of 1e-12 it gains nearly as much, and lifting the fit's start did not help. Forbidding rest before 400 or 3,000 passes mended the saddle, and still left 25,274% on one seed. Watching every slice alone took twice the exchanges on 2,000 riders, and failed 4 of 27 fits against 5. Counting every small tensor's pace as measured mended two more fits (19 and 27%), but took a small warm start from five exchanges to six, past what a test holds it to.

**Going further where it matters.** A Poisson fit of over 15 rounds, in which some group has under a tenth of the median gain, now asks its groups to be ten times as slow, until it has gone twice as far as to its first rest. Fits that fail, of 24 new seeds each:

| Tensor | Before | Only beside a negative gain | Under a tenth of the mean |
|---|---|---|---|
| 600 riders, rank 8 | 5 | 3 | 2, in 58% more exchanges |
| 500 riders, weaker patterns | 1 | 1 | Not run |

The median then took the mean's place, which a giant raises above all other groups. Case fits-14 passes. A fit whose time ends in that stretch has converged if it is at rest by the plain rule. Without the 15 rounds, an ordinary warm start took seven exchanges for five.
A hundred times as slow gained nothing more: the audit still moves some rider by 0.003, also with closer rows, lower floors or no lift. Under `gaussian` the rule took fits-17b only from 111% to 101%, so it is not used there.

**Open.** A group whose gain is nearly zero still fails, and no stopping rule can prevent that: the gain can be as small as one likes, while float32 rows and the audit's own lift move it by a fixed amount. For the same reason, any measure that such a group passes asks less of it than the documented one. So none was put in its place. Three were considered:

| Denominator | Why not |
|---|---|
| At least a tenth of the mean group's gain, as in the suite | It asks 20 times less of the two quietest bikes. |
| The model's divergence from the null model, which is never negative | It is the size of a mean group's gain wherever the model fits badly, and would have passed the saddle. |
| At least the gain's standard error | It is the mildest change, but still weaker. Where no component reaches a slice under `huber`, that is zero too. |

Three smaller parts are real. One fit of 2,000 riders in twelve left 27% on a group with a clear gain. The two quietest bikes, with six trips, can go from a gain of 2 to 2.7 where the mean is 364, after a stretch in which no pace shows it. And where zeros are sampled the rule watches groups of 256 slices: under `huber`, two of seven small fits left 26 and 47% against a tenth of the mean gain. Cases fits-17a and fits-17b are of the ratio alone, with 9% and 1% by that measure.

**Sampled zeros.** The worst group's further gain on 300 x 48 x 24, for three seeds, with the exchanges:

| | `bernoulli-odds` | `beta` |
|---|---|---|
| Groups of 256 slices | 31 to 42%; 33 to 49 | 37 to 77%; 120 to 231 |
| Every slice watched | 4 to 9%; 135 to 207 | 43 to 115%, and no rest in 400 |
| A last refit of 32 rounds, with eight times the draws | 31 to 41% | 15 to 76% |
| Eight times the draws throughout | 33 to 39% | 15 to 40%; 58 to 80 |
| That, and every slice watched | 2 to 9%; 199 to 255 | 16 to 30%; 224 to over 400 |
| Every cell visited | 1 to 4%; 73 to 149 | 0%; 84 to 116 |

So under `beta` it is the draws' noise, and under `bernoulli-odds` a creep that large groups hide. Visiting every cell mends both, but only a tiny tensor can afford it.
`bernoulli-odds` and `negative-binomial` now watch all 512 groups, against at least a tenth of the mean gain, for their first 200 passes. After that the large groups decide, so that noise cannot keep a fit from rest. Six of eight seeds then pass, and two leave 28 and 49%. Of the suite's 13 cases under these losses, three take 86, 19 and 33 exchanges for 16, 9 and 22.

**Test.** `test_rows_that_lag_do_not_make_a_few_riders_seem_at_rest` in tests/model/test_open_optima.py, and `test_a_falling_pace_is_not_counted_on_where_small_groups_gains_lie_around_zero` in tests/model/test_controller.py. `test_no_512th_of_a_few_riders_gains_a_quarter_more` in tests/model/test_open_fits.py is expected to fail, and so is `test_few_slices_with_many_patterns_are_each_at_rest` in tests/benchmarks/test_suite.py, under `beta`. The first had seeds that now mostly pass, so it has weaker patterns and more seeds.
`test_no_512th_gains_a_quarter_more_under_huber` was restored as it had been, and passes. On its tensor, seeds 1 to 36 leave at most 15%. Which change mended that was not traced.

**Cost.** Those fits take 4 to 60% more exchanges, and 1.3 to 2.1 times the processor time after the search. On `neighbourhoods` and `lines` with 8,000 riders, and on the bike trips, six real jobs with the closer rows ended 0.004 to 0.15% above b34adea.
