# A station read `(withheld)` from the second week of its closure

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). The first week's report named it.

**Cause.** That ten riders use a label was handed on with the earlier rows, and a station that was dark for a whole week has none.

**Fix.** A warm start hands that on for its dark labels too, as one flag each. A label that only a list of outages ever named stays hidden, and so does a closed station in a fit without a warm start: nobody was counted there.

**Test.** `test_a_station_keeps_its_name_through_a_long_closure` in `tests/cli/test_weekly_questions.py`.
