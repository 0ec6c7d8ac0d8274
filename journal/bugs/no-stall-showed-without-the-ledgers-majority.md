# No stall showed while the ledger had no majority

Status: open in part.
Cases: none; the project's records had it from the long fault tests, where it took 10.4 s

**Cause.** A client reads the job's record before it says anything, and that read is repeated for 30 s. Meanwhile `wait` and `fit` went on showing `running`, and overran a shorter `--stall-timeout`.

**Fix.** A waiting client whose look at the job is 4 s old reports the last status as `stalled`, several times a second, and keeps to its timeout. The read goes on, so a ledger that is only slow still answers.

**What cannot be had.** A single `status` has no earlier answer to go by. Without a majority it cannot tell a stalled job from one that has ended, and a member's own copy could show an older version than another reader has seen, against P3. So it waits for up to 30 s and then fails. It never says `running` meanwhile.

**Test.** `tests/cli/test_silent_ledger.py`, in which the client's reads hang.

The 30 s of a single `status` are in tests/simulation/test_open_limits.py, as an expected failure.
