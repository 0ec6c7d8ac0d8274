# A long faint table overran `--time-limit` by minutes

Status: fixed for `poisson` with private slices. Such a table is still slow at a high rank.

**Found by** independent testing (model-run). A faint table of 600,000 rows at rank 32 was still training after five minutes, under a limit of 20 s.

**Cause.** Each pass begins with three Newton steps for every slice, and they never looked at the clock. In a step, a row with a negative entry took four general solves of the full size.

**Fix.** The steps end when the period's time is up, and the other slices keep their rows of EM. And the pivoting is in C (`native/pivoting/`), where it solves only for the free entries, and ends once they settle. It agrees with the old code to about 1e-11.

| Microseconds a row, one run | Rank 3 | 32 | 128 |
|---|---|---|---|
| NumPy | 1.0 | 91 | 1,293 |
| C | 0.3 | 16 | 286 |

On 600,000 x 6 x 5 and three busy cores, the clock alone ended the training at 50 s, since the search's score and the gauge take the same steps. With both changes the command took 24 s, and stopped at a fit of 0.09. The load differed between those runs.
The other losses' faint steps gain the speed, but [still finish their pass](faint-steps-finish-their-pass.md).

**Tests.** `test_newtons_steps_on_a_long_table_end_when_the_time_is_up` and `test_pivoting_agrees_with_scipys_nonnegative_least_squares`.
