# With a mode of dates, the same taps a week later moved 35% between components

Status: fixed. Cases: analyst-14.

**Found by** independent testing of the analyst's figures (model-run). A weekday and a weekend pattern shared most of their stations. The report said "c1 has 18,749 more taps (+35%)", though the weights had not moved.

**Cause.** Every date of a new week is a new label, and a new label has the same entry in all components. So `after` was divided without the days, and `before` with them.

**Fix.** For the count, a date takes the row of the earlier date whole weeks before it (`rows_of_like_days` in `tensor/factor_files.py`). The shift is none, or that between the periods' beginnings,
whichever suits the dates' totals better: a window that slides keeps its holidays, and the same taps later keep their counts. A date with no such partner takes its weekday's mean.

**That was not enough.** The new test then failed now and then, with both similarities at 0.972. Two equal figures suggest that the fit, which also began with even dates, had swapped the patterns,
which little but the dates tells apart. So `earlier_rows` now gives any new date its weekday's mean. That needs no other label, so a shard can do it alone. The search, the training, the numbering and `assign` all begin from it.

**Tests.** tests/cli/test_what_changed.py: `patterns_that_only_the_dates_tell_apart...` and `cards_are_assigned_by_the_weekdays...`.

**Cost.** `assign` with new dates gives other figures than before, since the weekday now counts. A quiet week with dates may now skip the search, as other weeks do.
