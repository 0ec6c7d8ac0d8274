# Under a log link, one pass can take many times the `--time-limit`

Status: open.
Cases: fits-19

Found by independent testing of the fits (model-run). With 100,000 labels in a shared mode, `poisson-log` took 50 s under a limit of 5: 39 s in the search and 11 s in training.

**Cause.** A pass and a gauge cannot be stopped, since one chunk holds eight entries for each shared row, which here is the whole block. They are slow because each pool of 128 slices does work
for every label. A trial that was stopped before it began still took 16 s, all in its gauge: 6.8 s in `_extremes`, and 5.6 s in building samplers.

**Not built.** Skipping the gauge would leave the late trials without scores, and the job without a start. The fix is to look at the clock between pools, and to keep the extremes until the rows change.

A job of several ranks also waits for each rank's stand-in for `predictive_fit`, which makes such passes.

**Tests,** both expected to fail: `test_a_trial_that_is_out_of_time_makes_no_whole_pass` in `tests/model/test_time_limits.py`, and `test_nor_does_that_of_several_ranks` in `tests/simulation/test_time_limits.py`.
