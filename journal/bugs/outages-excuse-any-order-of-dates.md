# Outages excused any order of dates

Status: fixed.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). Beside its own `--unknown`, a dataset's fit took any `--date-order` or `--time-format`, and did not apply it to the rows.

**Cause.** Nothing recorded whether the option was about the list.

**Fix.** A list notes which of the two its times follow, and only those are excused. A list with `start` and `end` and no rows excuses both, so that a weekly script works in a week without outages.

**Tests.** `test_a_list_that_needs_no_order_of_dates_excuses_none` and the next in `tests/cli/test_said_and_stored.py`.
