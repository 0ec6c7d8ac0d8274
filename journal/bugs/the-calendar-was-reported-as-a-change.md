# A month with one Monday fewer was reported as "Monday has 18% fewer taps"

Status: fixed. Cases: pages-3.

**Found by** independent testing of the pages (model-run), on planted months and on real bike trips. Each Monday was 3.5% busier.

**Cause.** Sums by weekday were compared, and nobody counted the days. Stations and components had the same fault: a beach gains a quarter from a fifth weekend.

**Fix.** A warm start records how many of each weekday the earlier period had. `client/pages/periods.py` scales the earlier rows of the mode of days to the present calendar, and so every earlier count. Days are compared one for one.
From September to October 2014 the bike trips' report now has "A Thursday ... from 1,283 to 1,404", which is what pandas gives, and no fall.

**What would have failed.** Counting the dates that have rows makes two Mondays of a week whose last trips pass midnight, and would have invented a fall of 50%. Totals by date cannot be gathered in a load,
since what a piece has seen is sent more than once, and must merge like a set. So each day has a bit for every hour with rows. A date with at most a third of the usual hours is *slight*, and is not counted.
Results of earlier releases have no such record. For them up to eight dates are taken for one week.

**Tests.** tests/cli/test_what_changed.py: `two_months_are_compared_day_for_day` and `a_few_taps_on_another_date...`.

**Cost.** The reader finds each batch's distinct hours, where it took the least and the greatest. That was not timed.
