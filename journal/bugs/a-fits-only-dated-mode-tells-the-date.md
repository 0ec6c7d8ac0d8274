# A fit's only dated mode tells the date

Status: open.
Cases: erasures-9, in part

**Found by** independent testing of [the fix to drops and periods](a-drop-went-by-the-first-column-of-dates.md) (model-run).

**How it shows.** A dataset has `time` and `issued`, and no `--dated-by`. A week's fit with `issued:week` as its only dated mode has the cards that were issued in that week: 1,454 of 6,000 taps. By the code, the outages of a dataset with `travel_date` first likewise go by a fit's `activated_at`.

**Cause.** `dating.of_job` looks only at the fit's modes if they have any date, as for files.

**Why it is open.** Asking would refuse the ordinary fit by `time` of a dataset whose first column is `issued`, and a fit of the files gives the same 1,454. No fix was built. `dataset add --dated-by time` mends it for good.

**Test.** `test_a_period_does_not_go_by_the_day_of_issue_unasked`, an expected failure.
