# On a faint table, `predictive_fit` is far too low and `assign` gives nearly even rows

Status: open.
Cases: fits-12 (found in the test of its fix)

**Found by** an independent test (model-run) of [the fix for faint tables](faint-tables-converged-at-the-null-model.md). Fits of 0.98, which hold on a fresh draw, had a `predictive_fit` of 0.23, 0.06 and -0.20, and one choice among ranks took rank 1. `assign` on the fitted input moved 3 to 15% of the counts.

**Cause.** `assign` takes EM steps from even shares, and needs about a million there. For the predictive fit it is not traced: the smoothing toward the margins is probably far larger than the patterns.

**Not tried,** for lack of time. `solvers/faint.py` has the Newton steps that `assign` needs, but their Hessian comes from the block, and a slice's assignment must depend on that slice alone.

**Test.** `test_assigning_a_faint_table_gives_its_own_rows` and `test_a_faint_table_predicts_about_as_well_as_it_fits` in tests/model/test_open_optima.py, expected to fail.
