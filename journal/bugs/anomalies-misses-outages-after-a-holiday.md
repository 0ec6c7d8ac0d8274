# Against one earlier week, `anomalies` missed outages on the day of that week's holiday

Status: fixed. Cases: none; from the project's records.

**Found by** `benchmarks/anomalies.py` on the bike trips of 2014: 139 of 148 against one week, and 147 against four.

**Cause.** In six of the nine, the station had 2 to 9 trips on that day of the earlier week, mostly a holiday or a storm. Zero is not far from that, and nothing said that the day could not be judged.

**What had been tried.** The earlier week's true counts in place of the model found fewer ([the scores](../anomalies-against-the-earlier-input.md)).
Letting the earlier week's other days stand in was rejected: if it is the new day that is high, stations that have not changed would be listed.

**Fix.** The input's own like days stand in, scaled to that day's total, and only for an outage: under an eighth of both that and the earlier day scaled up. So a station that has not changed is not listed,
nor one that was shut on that weekday before too. A smaller fall cannot be judged, so every such day is named in a `CellsLeftOut` warning that advises `--baseline`.

The benchmark now finds 145 of 148 against one week. Another draw of the outages found 146, against 140 before. One of its two misses was on a day after a storm, in a week with the warning; the other was of 30 trips on Labor Day itself, which is listed as a whole.

**Test.** `an_outage_is_found_on_a_day_that_was_a_holiday...` in tests/cli/test_anomalies_by_calendar.py, with the earlier input kept and gone.

**Cost.** `expected` is then the stand-in's figure, and not the earlier day's.
