# A dataset's outage is spread over all days in a fit by its column of dates

Status: open. `e85b66e` does not have it. No fix has been tried.

Found by independent testing of the later fixes (model-run). A dataset has `time`, its date `day`, and an outage on Tuesday. A fit of `card,station,day` is refused, and advises `dataset add --dated-by time`. After that it converges, and expects 752 taps on Tuesday where `time:date` gives 1,403.

**Cause.** `dating.of_job` finds no mode that tells the date, so `require_outages_dated` passes, and the outage is folded into `station` alone.

**Test.** An expected failure in `tests/cli/test_open_inherited_options.py`.
