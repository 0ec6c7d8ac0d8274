# Beside very uneven hubs in two modes, a small table converged far from the planted deviance

Status: fixed. Such a fit ends as `stopped`, as those beside even hubs do. It is no better a fit.

**How it showed.** In 60 x 12 x 8, with two hubs of a billion counts, 17 of 60 seeds said `converged`, at about 60 to 140 times the planted model's deviance. The first seed's fit is 0.99992, for 0.999999.

**Cause.** All five components are copies of the two hubs, and the patterns, with a hundred-thousandth of the counts, have none. It is a true rest: 200 passes of EM in float64 take off 1 to 3% of what is left. [The rule for drowned patterns](hubs-in-two-modes.md) looked at the data alone, where uneven hubs look like steep patterns.

**Fix.** The last refit judges the fitted model (`misses_light_counts` in `training/several_hubs.py`). A fit is in doubt if most of the deviance of a block's leading entries lies in counts that are over ten times the model, those are under 0.03% of all counts and more than noise, and one giant component is a copy of others.

| | Before | Hubs from the data, and the model judged beside them | Now |
|---|---|---|---|
| Uneven hubs that say `converged`, of 60 | 17 | 7 | 0 |
| Steep tables in doubt, at their rank or two more | 0 of 300 | 0 of 150 | 0 of 300 |

The middle design failed where one hub lay nearly all on one label of the other's mode, so that the data showed hubs of one mode only. The first form of the last one doubted three right fits beside a giant card, where single counts at low rates passed for missed ones. So those do not count, and a copy is required. Pearson's statistic alone would find them all, but is high for any overdispersed counts.

**Cost.** The last refit evaluates the model at about 65,536 more entries a block. It was not timed.

**Test.** `test_uneven_hubs_in_a_small_table_are_fitted_or_end_as_stopped` in tests/model/test_open_fits.py.
