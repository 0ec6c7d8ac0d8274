# `huber:0.25` fills in thinned counts at 0.3 of their level

Status: fixed. [`expected` gives no level for such a label](../fitting-only-what-is-right.md). The rest of this page is as it was while the bug was open.
Cases: none

**Found by** a review of this journal (model-run).

**Cause.** [The estimate is nearly a median](huber-filled-in-counts-too-low.md), which thinning moves.

**Why no weighting can mend it.** At a weight of 1/8, take a station with a 1 in a sixth of its cells and 0 in the rest. Its complete cells may have had counts around 1.5, whose estimate is about 1.3. Or a sixth of them had a steady 8 and the rest nothing, whose estimate is 0.05.
Only an assumed distribution tells those apart, and `huber` assumes none. `poisson` does, and gives the level. The earlier entry has the three weightings that were measured.

**Test.** An expected failure in `tests/cli/test_open_figures.py`.
