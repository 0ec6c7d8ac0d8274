# Default `poisson` said "converged" at the null model on a dense table of large counts

Status: fixed.
Cases: fits-12, fits-18a

**Found by** independent testing of the fits (model-run). With a mean of 1e7 and patterns that differ by 5%, fits were 0.00001 to 0.9, where the planted model has 0.93 to 0.97.

**Cause.** The null model leaves 1e-6 of loss for each count there. EM leaves that saddle in about a million passes, the float32 kernel cannot measure such a loss, and the stopping rule's floor was 200 times all that there was to explain. A lower floor alone would have given `stopped` at the null model.

**Fix.** Below 0.005 for each count the loss is nearly a weighted sum of squares, whose solver does not care how alike the components are. So a trial is non-negative alternating least squares (`search/alternating.py`), and private rows take Newton steps with a float64 gauge (`solvers/faint.py`). The stages and the rule are the same. The floor is now 1e-4 of the root of deviance times size, which is how rounding moves a float64 loss, and the other losses' gauge has it too.

**What failed.**
- Column sums by float32 BLAS put a noise of the gain's own size into the gauge, and fits took 400 exchanges instead of 4.
- Starts spread by 0.3 around the margins killed three components of eight (0.67 against 0.954). The spread is now the fourth root of the loss for each count.
- Without momentum, six patterns in four modes reached 0.704 of 0.750, and with it 0.745.
- Heavy slices came to the search in pieces of single events, whose noise hid the patterns (0.12 against 0.97). A half full tensor now keeps them whole.
- An independent test (model-run) found rank 5 resting at 0.22 to 0.45 of 0.98, at 2e-8 to 2e-7 for each count. The sweeps' float32 sums were the cause, and below 2e-6 they are now in float64 (`test_poisson_finds_patterns_that_float32_sums_would_hide`).
- It also found that one giant slice made a sparse tensor count as faint. Most slices must now be faint too (`test_one_giant_slice_does_not_make_a_sparse_tensor_faint`).

**What is left** is in [its own entry](faint-tables-beyond-poisson.md).

**Test.** `test_poisson_finds_faint_patterns` in tests/model/test_magnitudes.py.

**Cost.** The search of such a table takes 1 to 13 core-seconds, for 1,600 to 430,000 cells, and in float64 about 20 for 38,000. Other tensors pay one logarithm for each gauged value, once an epoch.
