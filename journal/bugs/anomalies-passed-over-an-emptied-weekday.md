# `anomalies` did not judge a weekday that a filter had emptied

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run). Under `--where station=...`, that station's closure for all of Wednesday gave no anomaly, only a note that the input had nothing then.

**Cause.** [Such a date is a day](emptied-dates-did-not-count.md), but three places asked the counts which weekdays there were.

**Fix.** They ask the period's dates.

**Test.** `tests/cli/test_small_shares.py`.
