# Under `--where`, the advice for a missing date closed the whole week

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for days that a filter empties. For a missing Wednesday it said `--closed 2025-03-10..2025-03-16`. With that, a quiet weekend was no part of the period, and `anomalies` missed it.

**Cause.** Dates that had rows before the filter are excused by treating them as closed, and the message printed that list as if the user had given it.

**Fix.** `require_dates` excuses them itself, and keeps them out of its advice.

**Test.** `test_under_a_filter_only_the_missing_date_is_to_be_closed` in `tests/cli/test_ordinary_figures.py`.
