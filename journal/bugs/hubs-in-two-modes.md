# Hubs in two modes still hide patterns

Status: open.

**Found by** independent testing (model-run). Five patterns in 900 x 33 x 18 lay beside a station and an hour that each had about 60 times their counts.
At rank 7 the fit said "converged" at 0.9800, as at 6a687fa. The planted model has 0.9842, and so a fifth less deviance. Rank 12 reached 0.9803.
`predictive_interval` was 0.964 to 0.969, where a second draw gave 0.978.

**Cause,** from reading the code. [Hubs](../hubs.md) must hold 90% of one mode's counts. Here each holds half, so neither is one, and a trial can leave out only one mode's.

**Test.** `test_hubs_in_two_modes_hide_no_pattern` is expected to fail.
