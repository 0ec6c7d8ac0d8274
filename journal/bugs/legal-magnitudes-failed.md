# Values and ridges inside their documented range failed the job

Status: fixed.
Cases: fits-5

**Found by** independent testing of the fits (model-run). `poisson-log` failed on counts times 1e15, and ended at -227,253 on counts times 1e-12. `--ridge 1e100` failed `poisson`. [`negative-binomial`](negative-binomial-fell-short-on-large-counts.md) has its own entry.

**Cause.** A log link's steps clip rates to between exp(-40) and exp(35), add 0.1 to counts, and sum in float32. Other losses divide the values by their unit, and this one could not: its model would need a component for the shift. With the largest ridge, Poisson's optimal rows are 1e-50, which is 0 in float32.

**Fix.** The model stays as it is, and the *loss* is divided: `exp(m - log u) - (x / u) m`. The unit is a power of 256, so ordinary counts are untouched. From 1e-19 to 1e18 the case's table now has fits of 0.481 to 0.488. Poisson's ridge is capped where the model is 1e-15 of the values, as the other losses' already was.

**Test.** `test_poisson_log_fits_sparse_counts_in_any_unit` and `test_the_largest_ridge_gives_a_result` in tests/model/test_magnitudes.py.

**Cost.** None.
