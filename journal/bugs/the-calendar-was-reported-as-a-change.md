# A month with one Monday fewer was reported as "Monday has 18% fewer taps"

Status: fixed, by [naming the period](../named-periods.md). The choosing between holidays and stray rows that is told below has been deleted. Cases: pages-3.

**Found by** independent testing of the pages (model-run), on planted months and on real bike trips. Each Monday was 3.5% busier.

**Cause.** Sums by weekday were compared, and nobody counted the days. Stations and components had the same fault: a beach gains a quarter from a fifth weekend.

**Fix.** A warm start records how many of each weekday the earlier period had. `client/results/periods.py` scales the earlier rows of the mode of days to the present calendar, and so every earlier count. Days are compared one for one.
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

## A second test broke it again

Independent testing of the clients (model-run) found the first five, again at equal rates. The last was known.

| How it showed | Cause | Fix |
|---|---|---|
| Thirty late taps of the Sunday before gave "A Sunday has -49%", and an anomaly. b34adea listed nothing. | A date was weighed by its hours alone. | The load counts each date's rows. One outside the period with under 5% of its weekday's is no day, and hides no cut. |
| Months of night buses gave "A Saturday +15%". | Only hours after 05:00 could be lacking. | Any can, where the date has 20 to 80% of its weekday's rows. That left the plain fall of five weekends to four, so beside a cut a change is listed only if a rough count of the days does not explain it. |
| Ten days against ten gave a pattern -13%. | The nodes divide the input among patterns that have the earlier calendar. | A change that the share of a pattern which the calendar moves could have made "cannot be told". |
| A week against 13 listed stations at two deviations. | A count that is scaled by k has k times the variance of a count of that size. | The noise is scaled too. |
| "A Saturday is new, with" the sum of two. | A weekday that one period lacks has a count of 1. | It is called "Saturday". |
| An input that ended on its only Friday at noon gave a fall on that Friday. | No other date showed that weekday's hours. | A result records them (`weekday_hours`), so the other period does. The like days alone would take every short Sunday for a cut. |

The first entry's claim that totals by date cannot be gathered was wrong: a block enters each piece once. Only a run of small files repeats what it saw for each of its pieces, and that is now entered once.
A first try without totals took a date with holes in its hours for a partial one. That mended 30 late taps, but could not mend so many that they fill every hour.
The rule for a weekday's only date first took the wet Sunday after Thanksgiving, whose last trip was before 21:00, for a cut. So the empty hours must be worth 50 rows at the day's own rate.

**Tests.** tests/cli/test_uneven_days.py, and tests/client/test_doubtful_changes.py.

**Cost.** The reader counts each batch's hours, where it only listed them; that was not timed. Between two months a component must change by a few points more than 5% to be listed: in seven of nine pairs of real months, one or more could not be told.
A service that really ends three hours earlier on a period's last day is taken for a cut. So is a short last day, once, after a result of an earlier release.

## A third test

Independent testing of those fixes (model-run) broke three, at equal rates. Each guess gave way to a recorded fact.

| How it showed | Cause | Fix |
|---|---|---|
| An export that ended on Sunday at noon listed a pattern at -29%, below the sentence that such changes are not listed. | The rough count took the cut day as 0 or as 1. Where that made the calendars equal, it explained nothing. | A result records each weekday's whole dates and all its dates (`weekday_bounds`). A fall must lie below the least that those allow, and a rise above the most. |
| Twelve files of hourly counts had a cut day on three nodes, and none on one. | Neighbouring pieces that had seen the same were taken for one run of small files, and counted once. | Only a run's first piece carries what the run saw, and every piece counts. |
| With `--value`, thirty late taps were again a second Sunday. | A date was weighed by its rows, and a table of counts has few. | It is weighed by the sizes of its values. Whether hours are empty by chance still goes by rows, since values may be cents. |

**Tests.** tests/cli/test_uneven_days.py: `no_change_that_a_cut_has_made_is_listed`, `files_with_the_same_hours_each_count` and `late_taps_are_no_day_of_a_table_of_counts`. All failed first.

**Cost.** Beside a cut fewer real changes are listed, and no rise if the earlier period has no whole date of one of this period's weekdays. The reader codes each batch's hours and sums its values by them; that was not timed.

## The nodes' counts, months, and many late rows

| How it showed | Cause | Fix |
|---|---|---|
| `changes` in result.json had the calendar's bias. A second Monday took a pattern of Tuesdays from 2,000 to 0. | The nodes divided the input among patterns that had the earlier calendar. | They first scale the rows of days to the new one (`Layout.rescaling`). `expected` is the earlier count on those days. Where the days are not known, a figure that the calendar may have made [is null](a-new-pattern-is-credited-to-old-ones.md). |
| Two half-years by month gave "Monday is new", a station +84% for a true +58%, and 148 missing days. | The first of each month was taken for a day. | Dates that all begin, or all end, a month have no weekdays (`calendar.are_months`). |
| 93 late rows of the day before, 7% of a day, gave Subscribers -11% and an anomaly. Found by independent testing of the clients (model-run); b34adea was right. | A date with over 5% of its weekday's rows, and no empty hours, was whole. | First dates with under 20% of the day a week later are no days. One with up to 80% is partial, if whole weeks follow: days are not compared, and `anomalies` names it. |
| Unchanged months of service days from 04:00 gave a Sunday -9% and 1,015 taps of no pattern. A lead of the same testing. | The last night, with 5 to 20% of a day, was no day, and the first day counted as whole without its night. | Where the input ends at the hour at which it began, and not after whole weeks, both dates are partial. |

Three real weeks were each repeated over three pairs of calendars, and the truth was summed with pandas from the earlier factors. The worst component was 10.5% off, and is now 2.1% off; between two months, 2.8% and 0.4%.
Calling every thin first or last day partial was dropped. A weekly export with late rows would never have had its days compared, and a wet last Sunday is a day.

**Tests.** `another_calendar_moves_no_taps...` and `the_starts_of_months...` in tests/cli/test_what_changed.py; `a_thin_day_before_the_week...`, `a_fair_part_of_a_day...` and `months_of_service_days_have...` in tests/cli/test_uneven_days.py.

**Cost.** A period of 8, 15 or 29 days that begins with a quiet day gets no comparison of days: 5 to 11% of those in 2014. Nor do months of service days with busy nights; counting each hour's dates would keep that, and was not built. A warm export's long mode passes through the client if it has up to 100,000 labels, since it may tell the days.

## Holidays were taken for late rows

Independent review of that fix (model-run) found these.

| How it showed | Cause | Fix |
|---|---|---|
| A real fortnight from Thanksgiving gave a Thursday +25% for a true -38%, and no anomaly. b34adea was right. | Any first date under 20% was late rows. | No amount tells the two apart, so the calendar does (`calendar._start`). Thin first dates are days if `--since` names them, or the period is whole weeks or months with them. They are late only if it is so without them. Otherwise days are not compared. |
| Late rows of 30% and 25% on two dates gave Subscribers -21%, and two anomalies. | Only one date, before whole weeks, could be in doubt. | Up to six can, before any period. |
| Stripped of its hours, a report had "from 48,864" for a true 29,580. | `expected` still allowed for a calendar that the page no longer knew. | `strip` takes it from the modes that it keeps, as `export` does. |
| A January without service on the 1st was not compared, and `anomalies` set its Thursdays and Fridays aside. | It was no whole month, and from the 6th it was whole weeks. | Months may lack their first day, if the next has half a day. With a fifth, late rows made a day in 4 more of 338 periods of four weeks. |
| Commuters' four weeks up to Thanksgiving had "3 Thursdays after 4", and -16% for a true -37%. b34adea was right. | A date under 5% at an end was a stray, whatever was asked for. | It is of the period if `--since` or `--until` names it. |

Periods from each day of 2014's bike trips, as right / not compared / counted wrongly:

| Days | Late rows | Before | After |
|---|---|---|---|
| 14 | none | 343 / 1 / 3 | 346 / 1 / 0 |
| 10 | none | 347 / 1 / 3 | 331 / 20 / 0 |
| 30 | none | 329 / 0 / 2 | 316 / 15 / 0 |
| 15 | none | 318 / 25 / 3 | 318 / 25 / 3 |
| 7 | 10% | 339 / 14 / 1 | 331 / 22 / 1 |
| 10 | 10% | 332 / 1 / 18 | 12 / 336 / 3 |
| 7 | 30% and 25% | 10 / 62 / 282 | 8 / 338 / 8 |
| 30 | 30% | 20 / 6 / 305 | 4 / 310 / 17 |

**Tests.** `holidays_that_begin...`, `other_thin_starts...`, `a_few_rows_at_either_end...` and `a_month_without_service...` in tests/tensor/test_cut_days.py; `begins_with_a_holiday...`, `if_until_names_it` and `a_holiday_that_since_names...` in tests/cli/test_uneven_days.py; `without_its_mode_of_days...` in tests/client/test_doubtful_changes.py.

**Cost.** A period that is neither whole weeks nor months gets no comparison of days if it begins with under half a day: about 5% of those in 2014, and nearly all that have late rows.
An `--until` one day too late makes a day of stray rows on that date, if they have over a third of its hours: in about 5% of periods, with strays of 0.5% of a day.

**What failed.** We also kept an unnamed date under 5% wherever it completed whole weeks or months. That mended 1 or 2 of about 340 periods of commuters' trips.
With late rows of 2%, wrong counts rose from 8 to 252 of 353 periods of 13 days, and from 0 to 6 of 336 of 30 days.

**Limits.** A holiday under 5% at either end is no day unless `--since` or `--until` names it. `the_quietest_holiday_is_a_day_at_either_end...` is expected to fail.
A holiday under 20% that is followed by whole weeks has the same rows as late ones, and is no day unless `--since` names it or it begins a month. Late rows that complete whole weeks or months count as days: in 11 of 338 periods of four working weeks with closed holidays and late rows of 10%, against 1 before.
A week that is cut in the afternoon, with a few late rows before its start, is taken for cut: its first weekday is not judged, and that is said. `a_week_that_is_cut_in_utc...` is expected to fail.
By reading, the report takes a day with a hole in the middle of a period for a whole one,
and `anomalies` counts the last night of a format 1 fortnight as a day where that result's input cannot be read. A test that was written to show false anomalies from that found none, and is kept.
