# Telling an outage from a model that is merely wrong

`anomalies` compares a margin of the input, such as station × hour, with the result's. The aim was that a station's day-long outage comes first, and that an
ordinary week lists almost nothing. A result holds no counts of its own week, so whatever is known about its errors must come from the new input.

The weeks are invented raw taps: 58 stations, 51,000 cards and 230,000 taps each, with known events. The table counts the 9,744 cells listed at a score of 5 or more.
A star marks a list that is not led by the event. Each row adds to the one above; `experiments/anomaly_scores.py` prints a column.

| Score | Ordinary week: rank 8 | 16 | 32 | Outage, rank 16 | Outage, from a holiday week | Outage, from its own week, rank 32 |
|---|---|---|---|---|---|---|
| Pearson residuals | 768 | 367 | 198 | 365* | 579* | 113* |
| Anscombe residuals | 1,198 | 493 | 180 | 502 | 658 | 142* |
| With a measured variation | 17 | 5 | 52 | 32 | 15 | 64* |
| Excused by the same hour on like days | 0 | 1 | 1 | 18 | 31 | 18 |
| **A whole day lends its score to its worst hour** | **0** | **1** | **1** | **18** | **83** | **18** |

- **The first guess was overdispersion, and it was mostly wrong.** To cover the residuals, the variation had to be 0.3 to 1, where the counts themselves
  vary by 0.1 or less. That blunted real events, and still listed dozens. The residuals are bias: a component that lumps two groups puts one's
  station at the other's hour, on every working day alike.
- **So the other days are the control.** A cell is excused as far as the median working day is wrong in the same way; Saturday and Sunday vouch for each
  other. The variation is measured on what is left, as the least under which three quarters of the cells look normal, and no less than 0.1.
- **That alone hides a closure,** which also repeats daily. A Poisson fit matches each label's weekly total, so the correction may only move counts within
  the week, and days that together have under an eighth of their counts get none. A week-long closure then leads its list at every rank.
- **The transform decides the order.** On a logarithmic scale, 0 for 2,331 is far worse than the tenfold Monday that follows a holiday week. Pearson residuals are led
  by cells where the model expects almost nothing. The 83 are the outage and that Monday, which does depart from the result.
- **Real data showed the last gap.** In a week of 7,275 San Francisco bike trips, Wednesday was removed from the busiest station. At rank 32 the result is
  mostly noise, the variation came out at 0.7, and no hour reached 5. The day as a whole scores 13. The unchanged week lists nothing at ranks 8 and 32.
- **A large network showed the tail.** On 297 million nonzeros of `neighbourhoods`, an ordinary next week listed 831 of 2 million cells. Its riders have random weights for the days,
  so like days are less alike, and the bulk of the cells says little about the worst. Excusing each day's level left 498, and adding the median of all seven days, 113.
  Raising the variation until the 99th percentile looks normal too left **10**, and an outage at the median station scores 42 where those have 7. The raise spares 200 cells,
  and is at most twofold, or an event would hide itself.

## Holidays and short weeks

That score had one variation for the whole week, so two holidays raised it until nothing was listed: not Christmas Day, with 150 trips against 1,126, nor an outage two days before
Thanksgiving. One holiday was listed as 55 stations, and Monday to Friday as 107 outages at the weekend.

The check is `benchmarks/anomalies.py` on the Bay Area bike trips of 2014, a fit of rank 4 for each week. On each day it removes one random station with 30 trips or more.
It also cuts each week at a random time from Wednesday to Friday. The rules were made on weeks 4 to 25; these are weeks 26 to 50, with seed 1.

| Rule | Outages found, of 148 | With four earlier weeks | Cells in the weeks as they were | Listed in cut weeks, whole days included |
|---|---|---|---|---|
| One variation for the week (56597c8) | 127 | | 16 | 18 |
| Scale each day to its total; list an unusual day and skip its cells (04b87cf) | 137 | 140 | 7 | 30 |
| **The same, with the three rules below** | **140** | **146** | **6** | **10** |

On weeks 4 to 25 the three found 123, 124 and 135 of 145. The cells in untouched weeks have no truth: some may be real events.

- **A day's level leaves out the labels that are far from its median label.** With plain totals, the outage of a hub that has most of the taps is listed as a holiday, and the hub is never named.
- **An unusual day's cells are judged too,** with a variation of their own, and are excused as far as any other day's profile, scaled to that total, would explain them.
  The first try took the model's habitual errors from the unusual days alone. One holiday has no like day, so by the hour those errors were listed again. They now come from all days.
- **A day that the input begins or ends in is left out whole.** Masking only its empty hours failed: a low rank misplaces taps between morning and evening, which cancels over a day and not over half of one.
  The empty hours are weighed at the day's own level, or a quiet Sunday night passes for the input's end. That last repair came after a look at the later weeks, and changed no figure in the table.

`expected` stays the model's figure, unscaled, so that it means what it did. With four earlier weeks, the whole days listed from February on are Presidents' Day, Memorial Day, the Fourth of July,
Labor Day, Thanksgiving and Christmas with some days beside them, and 13 others in February to April and December, the rainy months. With one, a rainy day is also listed again a week later, in reverse.

**A whole day is listed from a score of 4.** At the cells' 5, 26 December was missed: 329 trips, against 532 on the wet Friday before. That floor allows for the model's errors, and a day's total has none.
The truth here is a day's ratio to the median of its weekday over eleven weeks: 31 days are unusual (beyond 1.5), and 248 or 280 are ordinary (within 1.25, as is a single baseline).

| Least score | Unusual days listed, against one week and four | Ordinary days listed |
|---|---|---|
| 5 | 20, 20 | 0, 2 |
| **4** | 23, 23 | 0, 2 |
| 3.2, a false alarm in 100 weeks if scores were normal | 26, 25 | 1, 5 |

The whole year was in view when 4 was chosen. The planted outages that are found went from 141 to 140 against one week, and stayed at 146 against four.

On a new generated week of 149 million nonzeros and 12,000 stations, station × weekday lists 3 cells, and a closed hub leads its list, both as before.

## What it costs

- Against a model alone, a change that repeats on most working days and keeps the station's weekly total [cannot be judged](closures.md): a peak that moves by an hour, for one.
  The warm report shows that, as a fall in similarity.
- With no hours or weekdays among the modes of `--by` there is no such control. Station × fare listed 0 to 4 of 300 cells in ordinary weeks.
- A day must change by a factor of 1.5 to be listed, since seven totals cannot measure their own variation.
- A fit to the very week absorbs part of its events. A stadium's evening then shows as too few taps at other stations. Compare with the week before.

## Why it is no job

A margin needs one reading of two columns, and no shuffle, so it takes no turn and stores nothing. A failure starts it again. At full size each node's
margin is 16 MB, and 512 of those would take 55 s on a client's link of 150 MB/s. So nodes add them up in a tree of eight branches: three levels, each under a second by the same sum.

On one machine the readers are threads. `np.add.at` holds the interpreter lock for 8 ns a row, so four threads took five times as long as one for four times the rows, and the full size would have taken 24 s on any number of cores.
Two loops in C replaced it. With a bisection for the variation, 75 million nonzeros on four cores went from 4.1–4.4 s to 2.6–3.3 s.

## Cases that the manual leaves out

- Amounts that are ten times apart, both by the row and by the day, are refused, as of another unit.
- With `--earlier`, a dataset's files may differ from the fitted input by 2%, for erasures and late rows.
- Without `--read-alike`, a filter that only one has is refused if it takes 2% of the other's rows, or a fifth of a label's. So is a baseline with another `--day-starts` or `--timezone`, and a `--where` that cannot be checked, as when it was stripped from the result. A baseline with such a list is named, and left out.
- A closure of several hours is scored as a whole, and can be found from about 21 lost taps, or a few more on a large network. Without hours in `--by`, that needs a mode of hours and at most 24,966 cells for each hour.
- Above 1.2 million cells with no time in `--by`, input with such a day is refused.
