# A last day that `--where` had emptied was not in an unnamed period

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run). A fit of one station, which has no rows on Sunday, had a period of six days. With `--until` it had seven.

**Cause.** Of the rows that a filter left out, the readers kept only the dates, so a served day looked like one with a stray row. With neither end named, a dataset's fit did not even keep those.

**What failed.** We let those dates extend the period. Sunday then counted, but one stray row of another station made an eighth day of zeros, which lowers every daily figure by an eighth.

**Fix.** The readers of files and of tiles count each date's rows and hours before the filter. An emptied end counts, as a named one would, if by those counts it is a whole day and has a twentieth of a usual day's rows. Outages are folded over that period. A dataset with filters of its own keeps its adds' counts.

**A regression of that fix**, found by independent testing of datasets (model-run). `--where week=11` on three weeks gave 21 dates for 7, since only a filter of the dated column itself was known to choose by date. `anomalies` then listed every day of an ordinary week. Now the readers also count the rows that pass each column's filters, and `picked_dates.py` takes a filter that keeps its dates nearly whole for one that picks them. Only those dates can be emptied ends.

A label that means both a period and a part of the rows, as `north-week-11` does, has the same counts as a station that was open for one week. Its other dates are days of zeros until `--since` and `--until` name the period. Between the ends, every emptied date still counts.

**Tests.** `test_a_last_day_that_a_filter_has_emptied_is_in_the_period` and the next in `tests/cli/test_what_input_cannot_tell.py`, and the last five in `tests/cli/test_emptied_dates.py`.

**Cost.** One more pass over the dated column, and one for each filtered column, unless both ends are named. It was not timed. The days that an earlier release's add emptied have no counts, so at an end they still need `--since` or `--until`.
