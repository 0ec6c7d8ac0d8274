# What still read as a change

Status: fixed, but for the case under "Open".
Cases: those that [the earlier fixes](the-fixes-of-comparisons-left-out-too-much.md) left open, two leads, and u2-1, u2-2 and u2-5

**Found by** model-run tests of 8daa0e28 and e7d4e815, by the random quarters, and by reading the reports of the bike trips in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Five dark days of a station were a fall of every fare, in a fit without dates. | An outage of all labels marked nothing there, since its shortest would have left nothing. | The sums note the part that it may have taken, at three times its share of the time. That widens the intervals. Above a half, nothing can be told. |
| A gate that was out for weeks, with the weight 0.9, left no fare to compare. | Its days were marked for all labels. | The same note, for a slight outage of over half a week. A shorter one still loses its hours, which costs less than a tenth of doubt would. |
| The end of an outage of months was a district's rise, and the routes of a dark station were new. | Each period was marked alone, at its export. | Both are marked again when they meet: in a warm start's export, in `track` and in `anomalies`. |
| The hour in which an input began or ended read -77%. | Only empty hours could be lacking. | If it is three deviations short, at an end that is not named or in the last night, it is left out where hours are compared. Totals keep it. |
| One week was held against four, or two against one, without a mode of time. | With an end unnamed, the lengths were taken to be equal. | If a period was cut from a longer input and the totals differ by a tenth, `changes` cannot tell, and `anomalies` compares only shares. `results/lengths.py` has the rules of both. |
| `anomalies` listed the total of an unchanged week against twelve days. | It scaled by the days alone. | Each weekday weighs as much as it had in the earlier sums. |
| The table named a date on which no label was compared. | The dates came from the periods. | They come from what was compared. |
| `anomalies --by station` gave 1,056 for 1,057 taps. | The hour of a clock change was left out although no hours were asked for. | It is left out only if they are. |
| With one earlier week, 7.5% of the calibration's weeks with a clock change listed something. | That day has an hour more or less. | Counts of that weekday are allowed that hour's part of a day. On another seed, none of 400 does. |
| `changes RESULT INPUT --since` found "no whole day" for a mode of dates or weekdays. | Its job was exported without riders, and so without private dates. | It keeps the riders in that case. |
| "The whole input has 172,090 taps" stood above 173,589. | Three partial dates were left out. | It says "the rest of the input". |
| A copy did not mark the station that had an outage. | The mark came from the list, which a copy lacks. | It also comes from the sums. |

**What failed.** A model-run test of d5f79e7e found that two of these fixes hid real changes. The scale was at first allowed to be anything between the weekdays' own, which is 0 for an absent one, so Monday to Friday hid a fall of 80% (v2-5). And a closure on a named week's last evening passed for a cut input (v2-6). It also found that `anomalies` did not say what a slight outage keeps it from listing, which it now does. Such an outage of one station still excuses its whole weight in every fare, since nothing tells that station's part.

The fix of v2-6 left an exception for a named end's last night, which files of calendar days lack. With night service it reached back to the last tap, so a closure from 17:00 was still hidden (v4-5). It now covers only the hours after midnight. `anomalies` also left cut hours out in silence if they were wholly empty, since its note went by their share of the input. It now names them.

We first meant to leave the cut hour out of every table, as an outage is. A quiet last hour would then have changed totals by chance, in about one period in a hundred by our estimate.

**Cost.** A fit without dates or named ends counts its whole list of outages as one week's, so a long list ends its comparisons until the period is named. The files of sums have a new entry, `dimmed`, with a default.

**Open.** A copy whose first mode of time is `time:date` has no sums, since that mode is private (u2-3). The message now names `--public`.

**Test.** `tests/cli/test_unobserved_hours.py`, whose first fifteen cases failed before, and `tests/cli/test_random_quarters.py`.
