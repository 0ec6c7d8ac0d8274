# A fold that the time limit cut short was averaged into `predictive_fit`

Status: fixed.
Cases: none

Found by independent testing of time limits (model-run). On 40,000 real trips, `--loss poisson-log --rank 8` under a limit gave a figure of 0.007 where the truth was 0.09, in 4 of about 55 runs.

**Cause.** The limit fell early in a node's second fold. The first had 0.096, and the second, hardly fitted, -0.081. Only the first fold's `fit` is held against the job's, so nothing showed that the second was another model.

**Fix.** A later fold counts only if it ended before the limit. A first fold that is stopped still counts, since its `fit` is compared and any gap goes into the error.

**Test.** `test_a_later_fold_that_the_time_limit_cuts_short_is_not_counted`, in `tests/model/test_held_out.py`. It stops the fit as the second fold begins. On the real programs the moment is too narrow to hit at will.

**Cost.** One fold fewer under a limit, so the error can be larger and the figure withheld.
