# One day's counts by station failed with an `OverflowError`

Status: fixed.
Cases: none

**Found by** independent testing of the clients and connectors (model-run): 12 of 18 fits of shapes like 1 x 30. b34adea fitted them.

**Cause.** The predictive fit scales the held entries' gain by their share of the deviance. Where the null model is exact, that share is rounding noise or zero, and a tiny number that was added to guard the division made its square overflow.

**Fix.** Without any held deviance there is no estimate. It costs nothing.

**Test.** `test_one_days_counts_are_fitted_though_the_null_model_is_exact` in `tests/cli/test_cells_in_memory.py`.
