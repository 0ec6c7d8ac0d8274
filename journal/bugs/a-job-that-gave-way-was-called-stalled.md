# A job that gave way to one with priority was called stalled

Status: fixed.

**Found by** independent testing (model-run), on three local nodes of a busy host. Beside two fits with priority, a small fit said `saving a version is taking too long`, and named a sound machine. It converged seconds later.

**Cause.** A save's 20 s went by the clock, although the job may have only 3% of that time.

**Fix.** While a job with priority has nodes, each second counts as 3% of one for the others' saves. A save that really hangs is then named later: 20 s after that job's end, or after 11 minutes. Jobs that stand still for smaller ones get a third of the time within a minute, and their limit is unchanged.

**Test.** `tests/simulation/test_fair_shares.py`.
