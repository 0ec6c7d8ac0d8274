# A fixed mode was assigned its earlier counts

Status: fixed.
Cases: none

**Found by** a model-run test of 94699a4e. `assign` without an input took a result of `--fix card`, and 42% of all counts were on other cards.

**Cause.** Only a mode that was fitted keeps its labels' totals. `require_counts` lacked the case.

**Fix.** It asks for the input, as it does for a ridge or another loss.

**Test.** `test_a_mode_that_was_held_fixed_asks_for_the_input`.
