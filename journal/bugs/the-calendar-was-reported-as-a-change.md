# A month with one Monday fewer was reported as "Monday has 18% fewer taps"

Status: open in part. Cases: pages-3.

**Found by** independent testing of the pages (model-run), on planted months and on real bike trips. Each Monday was 3.5% busier.

**Cause.** Sums by weekday were compared, and nobody counted the days. Stations and components had the same fault: a beach gains a quarter from a fifth weekend.

**Fix.** A warm start records how many of each weekday the earlier period had. `client/pages/periods.py` scales the earlier rows of the mode of days to the present calendar, and so every earlier count. Days are compared one for one.
From September to October 2014 the bike trips' report now has "A Thursday ... from 1,283 to 1,404", which is what pandas gives, and no fall.

**What would have failed.** Counting the dates that have rows makes two Mondays of a week whose last trips pass midnight, and would have invented a fall of 50%. Totals by date cannot be gathered in a load,
since what a piece has seen is sent more than once, and must merge like a set. So each day has a bit for every hour with rows. A date with at most a third of the usual hours is *slight*, and is not counted.
Results of earlier releases have no such record. For them up to eight dates are taken for one week.

**Tests.** tests/cli/test_what_changed.py: `two_months_are_compared_day_for_day` and `a_few_taps_on_another_date...`.

**Cost.** The reader finds each batch's distinct hours, where it took the least and the greatest. That was not timed.

## The fix made new faults

Independent testing of the fix (model-run) broke it in four ways, on periods drawn from the same rates. Each time a guessed number of days was used as if it were known.

| How it showed | Cause | Fix |
|---|---|---|
| After the upgrade, fortnights from 04:00 gave "A Monday has +48%". | Format 1 has no hours, so its last night was a third Monday. | Its days are counted only for up to eight dates, whole weeks or whole months. Otherwise the page says that days were not compared, and scales nothing. |
| An export that ran to 09:00 of the next Monday gave evenings -17% and Monday -37%. | A day counted as 0 or 1. | The load records a first or last day that is cut (`partial_days`), with the same effect on the page. The other figures are the plain counts. |
| With Sunday service from 10 to 16, "A Sunday has +26%" compared the sums of four and five. | Six hours are under a third of all days' usual hours, so every Sunday was slight. | A date is compared with its own weekday. |
| With a column `card_tap_time`, a missing date went unnamed, and the stripped result's report had Monday +25%. | The numbers of weekdays went with the dates, which that name keeps back. | `strip` keeps the seven numbers where it keeps the mode. The full report says "nothing on a Wednesday", without the date. |

Counting a cut day as a fraction was rejected: a morning has all of one pattern and none of another, and the bits for hours hold no amounts.

**Tests.** tests/cli/test_uneven_days.py. Those of these four faults were seen to fail first.

**Cost.** A format 1 result of, say, 30 whole days from mid-month gets no comparison of days.

**Still open.** A cut in a weekday's only date is not recognised, since it looks like a day of short service; that file has an expected failure for it. By reading, the report also takes a day with a hole in the middle of a period for a whole one.
And `anomalies` still counts the last night of a format 1 fortnight as a day, where that result's input cannot be read. A test that was written to show false anomalies from that found none, and is kept.
