# A station that was out from the first train was called vanished

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). With an outage from Monday 04:00 for a week, the report listed the station as vanished, and a fit of the files called it misspelled. e85b66e does too.

**Cause.** A label without rows counted as unobserved only if it was dark in every second, nights and closed dates included.

**Fix.** It is unobserved from half of the time that is fitted, as any other label is. The hours before 05:00 do not count. Its spelling goes unquestioned only from nine tenths, so that a misspelled outage of five days is still refused.

**Test.** `tests/cli/test_ordinary_outages.py`.
