# `verify` passed an infinite loss, and `--from-parts` a damaged result

Status: fixed.
Cases: clients-4, restore-7

**Found by** independent testing of the clients, and of backup and restore (model-run). With one infinite entry in a factor, `verify` said "verified: loss inf" and ended with 0. With the stations' rows moved against their labels on the gathering machine, plain `verify` found a fit of -2.70 and `--from-parts` said `verified`.

**Cause.** Each tolerance is a share of the recomputed figure, and `inf <= inf`. A part named only its job and version, and under `poisson` the gatherer uses little more of its own factors than their column sums.

**Fix.** A tolerance that is not finite allows nothing. A part holds a digest of the weights, labels and rows that it was summed with, and the gatherer compares it with its own. We hash the content and not the files' bytes, since two exports of one version may be cut into different files. That makes parts format 2. Parts of format 1 are still read, and `not checked:` then says what they cannot show.

**Test.** tests/cli/test_verify_verdicts.py: `test_a_figure_that_is_not_finite_never_agrees` and `test_parts_pass_only_the_factors_that_they_were_summed_against`.

**Cost.** Each machine, and the gatherer, reads the factors once more. Not timed at full size.
