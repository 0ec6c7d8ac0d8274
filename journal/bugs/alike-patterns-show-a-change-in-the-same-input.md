# Patterns that are alike showed a change in the same input

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run). With the modes station, date and fare, three patterns were fitted at rank 5. A warm start on the very same taps showed components at +13% and -8%. Rank 3 showed none, and e85b66e does the same.

**Cause.** Each slice's counts are divided among the earlier patterns by EM from even shares, for at most 30 steps or until a step moves under 0.3%. Between patterns that differ little outside the slice mode, that stops near the even shares. We first suspected the new dates, but the same dates give the same figures.

**Tried.** Each cell has the largest change of a component, for two seeds of the earlier fit.

| | The same taps | An alike week | Another |
|---|---|---|---|
| As it was | 12.5%, 1.2% | 12.1%, 3.2% | 10.2%, 5.8% |
| Starting from the earlier weights' shares | 8.1%, 2.7% | 8.4%, 2.9% | 9.8%, 6.1% |
| `Inner(3000, 1e-6)` alone | 1.0%, 0.0% | 7.3%, 5.8% | 7.9%, 13.7% |

The last mends the same taps, but stopping early had also damped the noise of a division that the counts hardly determine.

**Fix.** `model/search/division.py` divides the leading slices thoroughly, and all of them if that moves a component by 1%. It then moves each count by its own deviation and divides again. What that moves beyond Poisson noise goes into `standard_error`.

On six earlier fits, of ranks 3 to 6, the same taps now show at most 0.2%. Twelve alike weeks list no component: they move by up to 31%, but by at most 3 standard errors where they pass 5%. A planted fall of 30% is listed for all six.

**Cost.** On 1.5 million nonzeros, counting took 0.05 core-seconds for 0.04 at rank 24. At rank 100, where all slices were divided thoroughly, it took 2.8 for 0.4. A real change in one of two alike patterns must exceed their noise to be listed.

**Test.** The last two of `tests/cli/test_steady_warm_starts.py`.
