# Against one earlier week, `anomalies` misses one planted outage in sixteen

Status: open. Cases: none; from the project's records.

**Found by** `benchmarks/anomalies.py` on the bike trips of 2014: 139 of 148 against one week, and 147 against four.

**Cause.** In six of the nine, the station had 2 to 9 trips on that day of the earlier week, mostly a holiday or a storm. Zero is not far from that. The other three had 29 to 84, in the weeks of Labor Day and of December's storms.

**What was tried.** The earlier week's true counts in place of the model found fewer, 499 of 556 against 523, and no mix of the two found more ([the scores](../anomalies-against-the-earlier-input.md)).
The earlier week's other days could stand in for its holiday. That was not built: one week cannot tell whether it was the earlier day that was low or the new one that is high,
and in the second case stations that have not changed would be listed. `--baseline` can tell.

**Test.** `an_outage_is_found_on_a_day_that_was_a_holiday...` in tests/cli/test_anomalies_by_calendar.py, expected to fail.
