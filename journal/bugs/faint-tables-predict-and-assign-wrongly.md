# On a faint table, `predictive_fit` was far too low and `assign` gave nearly even rows

Status: fixed.
Cases: fits-12 (found in the test of its fix)

**Found by** an independent test (model-run) of [the fix for faint tables](faint-tables-converged-at-the-null-model.md). Fits of 0.98, which hold on a fresh draw, had a `predictive_fit` of 0.23, 0.06 and -0.20, and one choice among ranks took rank 1. `assign` on the fitted input moved 3 to 15% of the counts.

**Cause.** Both fitted a slice's row by multiplicative steps from even shares, and those need up to a million there. We had blamed the smoothing toward the margins, which costs only a thousandth of the gain.

**Fix.** The predictive fit refits a faint table's slices by Newton steps, with and without the held cells. Its fillings now settle against the held cells' residuals, and not their values.
Those steps take their Hessian from the block, and an assignment must depend on one slice alone. So `assign` has an interior point method with the slice's own (`model/training/alike_patterns.py`).
A slice gets it if it is dense and EM's slowest rate on it is below 0.05, which also covers a few alike patterns among distinct ones, in any unit.

**Tests.** `test_a_faint_table_has_its_figure_and_its_rank` in tests/cli/test_figures_against_truth.py, and `test_a_dense_slice_is_divided_among_patterns_however_alike` in tests/model/test_assigning.py.

**Cost.** Such a slice takes 30 steps of its entries times the square of the rank. Every other pays one more pass in NumPy, which was not timed.

**Left.** A slice of over 33 million entries times the rank, or with under half of the patterns' mass on its entries, still gets only EM.
