# A job that gave way to one with priority was called stalled

Status: fixed.

**Found by** independent testing (model-run), on three local nodes of a busy host. Beside two fits with priority, a small fit said `saving a version is taking too long`, and named a sound machine. It converged seconds later.

**Cause.** A save's 20 s went by the clock, although the job may have only 3% of that time.

**Fix.** While a job with priority shares a worker, each second counts as a sixth of one for the scoring of a version. Its writing has the usual 20 s. A first fix counted 3% for both, and [hid a hung save for 11 minutes](../fair-shares.md#the-jobs-that-are-passed).

**Test.** `tests/simulation/test_fair_shares.py`.
