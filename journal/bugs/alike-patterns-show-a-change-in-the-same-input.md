# Patterns that are alike show a change in the same input

Status: open.
Cases: none

**Found by** independent testing of the fix (model-run). With the modes station, date and fare, three patterns were fitted at rank 5. A warm start on the very same taps showed components at +13% and -8%. Rank 3 showed none, and e85b66e does the same.

**Cause.** Each slice's counts are divided among the earlier patterns by EM from even shares, for at most 30 steps or until a step moves under 0.3%. Between patterns that differ little outside the slice mode, that stops near the even shares. We first suspected the new dates, but the same dates give the same figures.

**Tried**, in `_divided` of `model/search/continuing.py`. Each cell has the largest change of a component, for two seeds of the earlier fit.

| | The same taps | An alike week | Another |
|---|---|---|---|
| As it is | 12.5%, 1.2% | 12.1%, 3.2% | 10.2%, 5.8% |
| Starting from the earlier weights' shares | 8.1%, 2.7% | 8.4%, 2.9% | 9.8%, 6.1% |
| `Inner(3000, 1e-6)` | 1.0%, 0.0% | 7.3%, 5.8% | 7.9%, 13.7% |

**Why it is open.** The last mends the same taps, but then all four alike weeks pass 5%, where three did: stopping early also damps the noise of a division that the counts hardly determine. It may take a hundred times the steps, too. A sound fix needs the division's own variance in `standard_error` as well, which was not built.

**Test.** `test_the_same_counts_show_no_change_in_patterns_that_are_alike` in `tests/cli/test_steady_warm_starts.py` is expected to fail. Its earlier result is made by hand, so no search decides it.
