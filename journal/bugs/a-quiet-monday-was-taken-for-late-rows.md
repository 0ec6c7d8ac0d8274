# A working week's quiet Monday was taken for late rows

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run) for [late rows](late-rows-before-five-days-were-a-day.md). From Monday to Friday, a Monday at 40% was not judged without `--since`. e85b66e listed it.

**Cause.** Any thin first date of less than a week was partial.

**Fix.** Monday to Friday or Saturday is taken as whole, as seven dates are. Late rows before a period from Tuesday to Friday have the same bytes, and need `--since`. A lower threshold would only have moved the doubt to quieter holidays.

**Test.** `test_a_quiet_monday_of_a_working_week_is_judged` in `tests/cli/test_ordinary_figures.py`.
