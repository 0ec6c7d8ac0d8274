# Two dates of late rows counted as whole days

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for [late rows](late-rows-before-five-days-were-a-day.md).

**Cause.** The first date was compared with the least of the others, which was the second late one.

**Fix.** The first dates are thin if together they have under half of each later one. Judging each by itself would also put in doubt an ordinary weekend at 40% a day.

**Test.** `test_two_dates_of_late_rows_are_no_whole_days` in `tests/cli/test_ordinary_figures.py`.
