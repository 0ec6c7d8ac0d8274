# Hours that nobody observed were falls

Status: fixed.
Cases: analyst-5, -8, -12, -13, -19, -20, public-9, the pages' fault 1

**Found by** model-run tests of 94699a4e.

| How it showed | Cause | Fix |
|---|---|---|
| A declared outage was a fall of 25 to 53% in a fit by district, by route or of that station. | A row of the list that names no mode was passed over. | The fit still passes it over, but the sums mark what it may touch: its district, its routes, or else all labels. One that a filter excludes marks nothing. `anomalies` asks the same function. |
| The hour that the clocks skip read -100%. | Every hour had one exposure. | `odd_hours.py` counts each local hour's quarters, and comparisons of hours leave out one that has not four. |
| With `--day-starts`, Sunday's night was a fall every week. | A named end was taken to be whole. | The night's hours after the last row are unknown, if [its weekday's](the-fixes-of-comparisons-left-out-too-much.md) other nights have five rows there. |
| After an erasure a new station was not listed, and the report blamed empty cells. | Erased rows were booked as incomplete ones, which excuse rises too. | They excuse only a fall, by as much as the newest week had more of them. |
| Two evenings' outage took 5,415 taps from `track`'s weights, or emptied one. | The weight came from the comparison, which leaves those hours out of every week. | It is divided from all that the period observed. |
| One incomplete row in 400 kept a series at one earlier week. | Only the last week's incomplete rows were handed on. | Those of all handed-on days are. |
| `anomalies` held one named week against four. | Without a mode of time it ignored the named ends. | It scales by them. |
| A copy's report ended with status 2 if a station was dark all week. | A copy cannot compare hours then. | The page says that hours were not compared. |

**Why the fit is unchanged.** Darkening a district's cells in the fit would have mended every command at once. But it would drop the real rows of the district's other stations, and change the total.

**Cost.** A fit without stations, lookups or pairs now loses the hours of every outage for all its labels. With many outages it may say "cannot tell". At first a station that is closed for good did that too, so an outage through all compared weeks marks nothing. Results that were exported before have no such marks.

The routes of a station that was dark throughout a cold fit [were mended later](what-still-read-as-a-change.md).

**Test.** `tests/cli/test_what_is_compared.py` and `tests/cli/test_random_quarters.py`.
