# `assign` without input gave shrunken sums and odds as counts

Status: fixed. Cases: none; the second find of the clients' tester.

**Found by** independent testing of the clients (model-run). Under `--ridge 0.001` a card's `count` was 0.82 to 0.89 of its taps. Under `bernoulli-odds` with near-certain cells it was 46 times as many. A shared mode of a fit that was cut short was 2 to 9% off.

**Cause.** Rows times weights were taken for counts under any non-negative loss.

**Fix.** A result does not hold the labels' totals, so they cannot be put right from it. `require_counts` refuses these cases and asks for the input, with which the counts are right.
A ridge or odds are refused only if the weights are over 2% from the input's total, since small odds are counts and have always been given.

**Tests.** tests/cli/test_assign.py: `rows_that_are_no_counts...` and `a_fit_that_was_cut_short...`.

**Cost.** Such a command now needs its input. A result with a ridge from an earlier release has no total, and is always refused.
