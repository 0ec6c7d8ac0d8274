# `inspect` listed the dates of a dense personal column

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run). With a mode such as `signed_up:hour` it showed the dates that a report hides.

**Cause.** It did not pair a rider's rows, as the fit does.

**Fix.** It looks for a label with two times, within each batch and across batches among the 4,096 lowest hashes. It stops at the first, which ordinary taps have in their first batch. The cost was not timed.

**Test.** `test_inspect_shows_no_dates_of_a_time_that_each_rider_has_once` in `tests/cli/test_open_figures.py`.
