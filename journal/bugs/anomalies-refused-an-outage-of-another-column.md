# `anomalies` refused a station's outage if the result had no stations

Status: fixed.
Cases: none

**Found by** independent testing of the clients (model-run). After `dataset add --unknown` had named a station, `anomalies` of a result by card, hour and fare told the user to rename that column. It was a regression: e85b66e answers.

**Cause.** The client matched the list with the result's modes alone. It did not know the input's other columns, so it took `station` for a misspelling.

**Fix.** A sum returns those columns, from files, nodes and datasets alike, and the list is matched as a fit matches it. Passing over every unknown column would have been shorter, but would drop each row that has a remark.

**Test.** `test_a_stations_outage_is_passed_over_by_a_result_without_stations` in `tests/cli/test_weekly_questions.py`.
