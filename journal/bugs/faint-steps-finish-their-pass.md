# Beyond `poisson`, a faint table's pass ignores the time limit

Status: open.

**How it shows.** Under `gamma`, 600,000 x 6 x 5 at rank 32 began its save at 17 s under a limit of 10.

**Cause.** Each slice takes a Newton step, and a pass of training never looks at the clock.

**What is mended.** A refit whose time is up now leaves those steps out. A pass of training does not, since its gauge and its shared rows would then rest on unsolved rows. That was not tried.

**Test.** `tests/model/test_hurried_faint_steps.py`, whose last case is expected to fail.
