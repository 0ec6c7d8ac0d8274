# The final save waited without bound for the fit behind `predictive_fit`

Status: fixed.
Cases: fits-9

Found by independent testing of the fits (model-run). Under `poisson-log` with a limit of 5 s, the save of 9 MB took 12.8 s, and 93 s with 100,000 labels in a shared mode.

**Cause.** Once out of time, the stand-in still made every round of two refits, on one core, and each version waited for it.

**Fix.** Out of time, its refits make one round, as the job's do. And a version waits for it only until 3 s after the limit. It then has no figure, and an event says why. The case's save now takes 1.9 s.

**Test.** `test_the_result_does_not_wait_long_for_the_fit_behind_the_predictive_fit`, in `tests/simulation/test_time_limits.py`. The one-round refits have no test of their own.

**Cost.** A result that a time limit has stopped may have no `predictive_fit`, and so no `stability`.

**Left.** A job of several ranks chooses by the figure, so it still waits. See [the other overruns](a-pass-outlasts-the-time-limit.md).
