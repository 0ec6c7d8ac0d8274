# One row from a reset clock hid a week's dates

Status: fixed. [A simpler rule](../private-until-named.md) has replaced the one below.
Cases: a later find

**Found by** independent testing of the clients and connectors (model-run). The last release did this right.

**How it showed.** With one row dated 2000-01-01, `report` and `strip` dropped a week's date mode as people's dates, and so did those of the next, clean week through its warm start.

**Cause.** The span of the dates was taken without a tenth at each end. A tenth of eight dates is none.

**Fix.** Where at least half of the dates, and at least three, make one run of days over at most 100, only that run is judged (`results/dates.py`). The column's name counts as before.
People's dates are scattered, or make a run of years.

| Other rule | Why not |
|---|---|
| Leave out `slight_dates` | Beside a placeholder such as 1900-01-01 every true day of birth is slight. Earlier results and a warm start's labels have none. |
| Always drop one date at each end | Two reset clocks defeat it, and it shortens the span of a few people's dates |

The report's period still begins at the stray date, as in the last release.

**Test.** `a_period_is_shown_also_beside_a_reset_clock...` in `tests/cli/test_public.py`.
