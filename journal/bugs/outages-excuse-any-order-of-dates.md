# Outages excuse any order of dates

Status: open.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). Beside its own `--unknown`, a dataset's fit takes any `--date-order` or `--time-format`, for the list alone.

**Cause.** Nothing records whether the list needed it.

**Fix.** None was attempted, for lack of time.

**Tests.** `test_a_list_that_needs_no_order_of_dates_excuses_none` in `tests/cli/test_said_and_stored.py`.
