# Beyond `poisson`, a faint table's pass ignored the time limit

Status: fixed.

**How it shows.** Under `gamma`, 600,000 x 6 x 5 at rank 32 began its save at 17 s under a limit of 10.

**Cause.** Each slice takes a Newton step, and a pass of training never looks at the clock.

**Fix.** A refit or a pass whose time is up leaves those steps out, and gives the other slices their multiplicative step alone.

We had feared that the shared rows would then rest on unsolved rows. But the pass before has solved them. On 3,000 x 6 x 5, a first or a third pass that was late from its start ended within 1e-8 of the same fit. The gauge still solves its slices, which hold a million entries or a sixteenth of all, so that lateness cannot pass for rest.

**Cost.** One look at the clock for each chunk of a job with a limit.

**Test.** `tests/model/test_hurried_faint_steps.py`.
