# A spare component was listed as collapsed in steady weeks

Status: fixed before it was released.
Cases: none

**Found by** independent testing of the fixes to figures (model-run).

**How it showed.** Three patterns were fitted at rank 8 by station, date and fare. In later weeks with the same rates, a component was listed at -82% to -98%.

**Cause.** [The division's noise](alike-patterns-show-a-change-in-the-same-input.md) was what a shake of the counts moves. A share at zero hardly moves: one that fell from 7,290 to 254 had an error of 219, while the one that took its counts had 5,284.

**Fix.** The quick division stays near even shares, so it is a second answer. If the thorough one lies far from it and gains no more likelihood than noise would, that distance is noise. The larger of the two estimates is taken, and that component's error is now 3,016.

Each rank had three earlier fits, and each of those three steady weeks and one with a fall of 30% in a pattern.

| Rank | Steady weeks that list a component, before and after | The fall is listed for a component, before and after |
|---|---|---|
| 3 | 0, 0 | 3, 3 |
| 5 | 0, 0 | 3, 3 |
| 8 | 3, 0 | 1 (as -89%), 0 |
| 16 | 4, 0 | 1 (as -77%), 0 |

With cards as a mode, the fall is listed at ranks 3 and 8, and no steady week lists anything.

**Cost.** One more quick division of the slices that are divided thoroughly. Where a pattern is split among alike components, its fall shows in the stations and the total, and not in a component.

**Test.** `test_a_spare_component_that_a_steady_week_leaves_empty_is_no_change` in `tests/cli/test_like_periods.py`.
