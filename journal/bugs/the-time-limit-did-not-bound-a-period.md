# A period that the user gave ran on past `--time-limit`

Status: fixed.
Cases: fits-10

Found by independent testing of the fits (model-run). `--period 5000 --batch 500000` took 93 s under a limit of 5.

**Cause.** The controller looked at the time only between periods, and gave a number of seconds to refits alone.

**Fix.** Every plan under a limit has its seconds: for a period, three quarters of what is left. `Budget.more` ends a given period there, after at least one mini-batch.
The job's own periods are a pass at most, and are left whole, since the stopping rule counts on them.

**Test.** `test_a_given_period_ends_when_the_time_is_up`, in `tests/model/test_time_limits.py`. It costs nothing without a limit.
