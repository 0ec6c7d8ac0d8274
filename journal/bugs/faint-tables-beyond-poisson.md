# A faint table can still converge short: with a ridge, under `gamma`, or at float32's limit

Status: open.
Cases: fits-12 (other forms)

**Found** while [mending it for `poisson`](faint-tables-converged-at-the-null-model.md), by trying other losses and scales.

- `gamma` and `rayleigh` have no search. On the same table `gamma` rests at 0.22, where the planted model has 0.90.
- With a ridge the Newton steps and the least squares are not used, since neither has the penalty yet.
- With a mean of 1e13 and a contrast of 0.002, the loss is 2e-12 for each count, and the fit still rests short of 0.98, with the sweeps in float64 too. The samples' values and the rows are float32.
- Beside one slice that holds 1,000 times all other counts, a sparse tensor converges at 0.37 to 0.53 where the planted model has 0.54 to 0.59, as it did in the previous release. An independent test (model-run) found that. Heat and floors go by the loss for each count, which such a slice dilutes. That is by reading.

`beta` and `negative-binomial` get the search, train too slowly, and end as `stopped`, which is true.

**Test.** `test_a_faint_table_is_never_called_converged_far_from_its_optimum` and `test_a_giant_slice_hides_no_pattern` in tests/model/test_open_optima.py, expected to fail.
