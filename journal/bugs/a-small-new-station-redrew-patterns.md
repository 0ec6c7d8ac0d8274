# A small new station redrew patterns at a generous rank

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for [a rare new label](a-rare-new-label-lands-on-other-cards.md). A new station took 0.4% of the taps at random, in weeks of three patterns that were fitted at rank 6.

**Cause.** That fix shortened the earlier rows' head start by the new labels' share, here from 0.5% to 0.1%. Spare components gain that much by fitting the new week's noise.

**Fix.** The head start is whole again. We had assumed that the extra component needed both changes, but it wins without this one.

| Three seeds | Before | After | e85b66e |
|---|---|---|---|
| The least similarity | 0.88, 0.18, 0.46 | 0.90, 0.90, 0.82 | 0.94, 0.91, 0.83 |

"After" is on three nodes, and the others are on two. The new fare of six cards is still wholly on those cards in all three seeds.

**Test.** `test_a_small_new_station_redraws_no_pattern_at_a_generous_rank` in `tests/cli/test_steady_warm_starts.py`.
