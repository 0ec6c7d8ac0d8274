# A small new station redrew patterns at a generous rank

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for [a rare new label](a-rare-new-label-lands-on-other-cards.md). A new station took 0.4% of the taps at random, in weeks of three patterns that were fitted at rank 6.

**Cause.** That fix shortened the earlier rows' head start by the new labels' share, here from 0.5% to 0.1%. Spare components gain that much by fitting the new week's noise.

**Fix.** The head start is whole again. We had assumed that the extra component needed both changes, but it wins without this one.

| The least similarity, in three seeds | Before | After | e85b66e |
|---|---|---|---|
| Rank 6 | 0.88, 0.18, 0.46 | 0.94, 0.91, 0.83 | 0.94, 0.91, 0.83 |
| Rank 12 | 0.04, 0.10, 0.46 | 0.86, 0.09, 0.41 | 0.86, 0.81, 0.41 |
| Generated taps, rank 32 | 0.48, 0.08, 0.33 | 0.75, 0.70, 0.78 | 0.75, 0.70, 0.78 |

The new fare of six cards is still wholly on those cards in all three seeds.

**What stays.** At rank 12 one seed still differs from e85b66e, and with a single new tap two do (0.28 against 0.84, and 0.58 against 0.31). There both versions redraw two seeds of three with no new label at all, so we take it for chance, but did not show that.

**Test.** `test_a_small_new_station_redraws_no_pattern_at_a_generous_rank` in `tests/cli/test_steady_warm_starts.py`. It runs on two nodes, since a first form on three passed without the fix.
