# `track` took fare codes for days

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for [numbered days](numbered-days-counted-as-drift.md). Fare 1 gave way to fare 4, and the similarity was 0.999 where the report had 0.68.

**Cause.** Any integers whose ends had moved the same way were compared where they overlap. We had guessed that this would hide little, but one of three fares is most of a pattern.

**Fix.** The numbers cannot tell, so the mode's name must: it is of days, dates, weeks, months, quarters, years or periods. Days under another name count as drift, as in e85b66e.

**Test.** `test_a_lowest_code_that_gives_way_to_a_highest_is_drift` in `tests/cli/test_ordinary_figures.py`.
