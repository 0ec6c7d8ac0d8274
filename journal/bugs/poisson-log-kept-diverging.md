# `poisson-log` failed as diverging on ordinary sparse counts, and gave no result

Status: fixed. [A prior](../log-link-prior.md) ends what is called open below.
Cases: fits-11

**Found by** independent testing of the fits (model-run), on 4,000 riders with 3 taps each and on a real week of bike trips. Good versions had been saved.

**Cause.** The finder saw the gauge jump, and blamed the test for divergence. But the true fit fell too, from 0.40 to below 0, however short the steps. A short slice's rates gather on its own cells. Each step raises them by the exact term of the nonzeros, and only a pool that happens to hold the cell pushes back. Pools had 256 of 48,000 cells, and caution did not make them larger. The gauge, with 4 draws a slice, added jumps of its own. And after 8 setbacks the coordinator failed the job, whatever it had saved.

**Fix.** A pool always holds the cells of its shortest slices. It has up to 2,048 draws where the tensor has few slices, or after the loss has risen. A log link's gauge draws at least half a million cells. A job that still keeps diverging refits its best version and ends as `stopped` (`train/ranks.py`).

| Pool | Fit after the last refit | Exchanges | Setbacks |
|---|---|---|---|
| 256 draws | fails | 105 | 9 |
| 256 and own cells | 0.539 | 80 | 0 |
| 2,048 | 0.762 | 240 | 1 |
| 2,048 and own cells | 0.794 | 240 | 0 |
| 8,192 and own cells, at twice the time | 0.874 | 240 | 0 |

The first two rows have the old gauge. This tensor's optimum is at infinity, so a larger pool always gains.

**Open.** The case's jobs run for all 3,000 passes, and end as `stopped`. That verdict is true. After 300 passes the fit swings between 0.64 and 0.81, and the last refit makes it 0.84. With a quarter of the step it hardly swings, but has only 0.75 after 1,100 passes and still gains, so a shorter step is no cure. `test_a_log_link_comes_to_rest_on_riders_of_three_taps` in tests/model/test_open_optima.py is expected to fail.

**Test.** `test_a_log_link_keeps_gaining_on_slices_of_a_few_entries` in tests/model/test_magnitudes.py, and tests/simulation/test_diverging.py. The older scenario of a failing job now diverges before its first version.

**Cost.** A pass on that tensor takes about twice as long. The case's two jobs took 495 s on shared cores, where they failed within a minute each. The week of bike trips ends as `stopped` after 3,000 passes and 4 minutes, at 0.348. It still has setbacks, and another seed reached 0.383 in 400 passes, so the noise is lessened and not gone.
