# Each try on full disks restarted the clock of `--stall-timeout`

Status: fixed.
Cases: history-7

**Found by** a check of clients' records under faults (model-run).

**How it showed.** With the disks full during the search, the job said `running` for 0.1 s every 5 s, and `wait --stall-timeout 60` ran on for minutes. The simulator showed the same with `loading`.

**Cause.** Each new epoch declared the stall over, and reset the pause between tries, before it had tried what failed. That held for every obstacle that only another try can test, such as a faulty input mount.

**Fix.** `epochs/stalls.py`. Once an obstacle has been met twice with no progress in the record between (a layout, a generation, a version), later tries go on showing it. That ends with such progress, when the try has lasted twice as long as the last one plus 3 s, or at once if the disks have clearly more room. The pause is reset by progress too.

Two simpler rules were rejected. Showing the stall until the next save would make `wait` give up on a long, healthy load after the disks were emptied. Letting the client ignore short spells of `running` needs a guess of how long a try takes, which only the coordinator knows.

**Test.** `tries_on_full_disks_do_not_break_the_stall` and `a_try_on_disks_that_were_emptied_is_no_stall` in `tests/simulation/test_full_disks.py`. On real processes all five clients had given up 75 s after the disks filled: the first repeat still counts as progress.

**Cost.** After a repeated obstacle other than a full disk has been mended, the job can say `stalled` while that try is doubted. The pause before it is shortened to match, so that the stall still clears within a minute unless a try takes over 26 s to fail.
