# Beside very uneven hubs in two modes, a small table converges far from the planted deviance

Status: open.

**How it shows.** In 60 x 12 x 8, with two hubs of a billion counts, 5 of 14 seeds say `converged` at 71 to 140 times the planted model's deviance. The other nine end as far off, but as `stopped`. The first seed's fit is 0.99992, for 0.999999.

**Cause.** [The rule for drowned patterns](hubs-in-two-modes.md) gives way to steep patterns, which look much the same. Why the fit rests there was not traced.

**Tried.** Pearson's statistic under the fitted model is millions of deviations high in all 14, so it would find them. But it is high for any overdispersed counts, and [for a right fit of steep patterns](a-right-fit-of-steep-patterns-ends-stopped.md).

**Test.** `test_uneven_hubs_in_a_small_table_are_fitted_or_end_as_stopped` in tests/model/test_open_fits.py is expected to fail.
