# One comparison of observed counts

**The problem.** The report, `anomalies` and `track` each had their own thresholds, and nothing had calibrated them. `anomalies` floored a cell's variation at a tenth, so the busiest station could go from 160,678 to 112,840 taps unlisted. The report read changes from two models, and listed a station that had moved by 3% at −25%.

**The method** is in `client/changes/`, and [docs/comparing.md](../docs/comparing.md) explains it. [The final figures](#the-figures) are below. Counts are quasi-Poisson. A label's deviate is the signed root of the deviance, against the shift of the other labels. Its dispersion is the largest of four estimates, each pooled in classes of size, and their degrees of freedom give Student's t. The allowance is Bonferroni's, for one false report in a hundred.

Everything below was tuned on the seeds 0 and 1 of `benchmarks/changes.py` and of a scratch version of it, with 12 to 150 trials a case. The seed 8191 came after the last of the steps below, and the final figures are of the seed 7919, which came after those of the next section too. The seed 6151, one change earlier, gave much the same, but was worse on the bikes' move (94.2% found) and on one earlier week of `generate` (12.5% and 10% listed anything). The real feeds have only so many weeks, so a new seed is no new data there: the fourth and fifth steps were chosen with them in view.

## What each step gave

The first three were made together, so each shows the case that it was made for.

| Step | Before | After |
|---|---|---|
| Dispersion grows with size by a fitted power, where it had grown in proportion above the largest class | A dispersion of five at 500 very uneven stations, seven earlier weeks: a change of 15% found in 1% | 78% |
| With few labels, no pooled line is fitted through them | Four fares, one earlier week, counting noise: 79% found | 93% |
| A total varies at least as its labels do | 80 stations that vary by 1.5% a week, one earlier week: the total listed in 39% | 1% |
| The estimates are joined by their maximum, and not multiplied | Hangzhou, two earlier weeks, a move of 36%: 7% found | 100% |
| A label is judged against the shift alone, and need only have moved by three deviations itself | Bikes, a move of 90%: 90.7% found | 95.2%, on another seed |
| A given variance is trusted | Halves of Hangzhou through fits: a component listed in 3 of 24 | 0 of 24 |
| Few labels borrow the finer mode's variation while there are at most three earlier weeks | The three kinds of `generate`, one earlier week: the total listed in 25, 29 and 44% | 5, 0 and 6% |
| Rows erased within a window count as missing on their days | 100 cards erased each week, through fits: 2 of 10 reports list a component, and 85% of the intervals hold | 0 of 10, and 99.8%, on the same seed |
| Beside a finer mode, the spread among labels counts only up to four times its variation | A fare's or station's 15% with one earlier week: 94.5% found | 100% |

## Wrong guesses

- **Multiplying the estimates** looked right, since it keeps each label's own unevenness, and it cut false alarms among uneven stations with one earlier week from 32% to 19%. But each factor has its own noise and its own growth with size. Hangzhou's busiest station got a deviation of 23% where its weeks differ by 7%.
- **Taking days that are smoother than their variance for rows that are sums** is right for amounts, whose Σv² says nothing of such rows. A component's days are smooth because it is divided once a week, and the same rule shrank its variance: 0.9 deviations became 5.7.
- **Days as replicates of a week** miss whatever lasts all week. Riders who come and go do, and with one earlier week only many labels can show it.
- **The newest week's own days as its noise** hid Thanksgiving week on the bikes, although six steady weeks came before. With four earlier weeks or more, the days of the week before are taken.
- **Asking for the full threshold against both the shift and no change** lost every rise in a holiday week. Dropping the second test would list the stations that a fare's fall does not touch.
- **Judging whole days by the other days alone** listed 2 of the 21 days that `anomalies` had listed in 17 weeks of bike trips. Christmas week has so many odd days that none stands out. A day that is off by 1.5 is therefore listed whatever its score.

## Busy cards, and few earlier weeks

Two kinds of unchanged week still listed something. Both were tuned on the seeds 0 to 199.

| Lists anything, with seven earlier weeks and with one | Before | After, on the seed 7919 |
|---|---|---|
| `generate --kind lines` | 23%, 60% | 0%, 2% |
| Fares vary by 1% a week | 0.8%, 54% | 2.2%, 0% |
| Some stations vary far more than others | 2%, 11% | 4.8%, 1% |

**Sums alone cannot tell a card from a crowd.** The moves in `lines` last all week, at 8 to 35 times the dispersion of its days. That looked like a signature, but Hangzhou's ratio is 8 to 13, and its real moves look just like lumps. Two rules on sums were worked through, and neither was built. A tail heavy enough for `lines` needs about 18 deviations, where Hangzhou's aim is six. A slack of the total's own deviation is right for a Pareto tail of index 2, but on a network of 12,000 stations it exceeds most stations' whole count, and would hide closures.

So each block now looks at its 128 busiest cards, and the sums carry the most that any has at each label. A change must exceed that. It brought `lines` to 2.5% and 5.8%. A card's count is known only for the whole period, so in a window of eight weeks a steady card's rise is bounded eight times too high. A card for cash fares would then hide everything, so one that is seen at most stations is passed over. That rule first went by the longest mode. The benchmark without fits had no hours, and passed; through fits, where `generate` has 168 hours and 60 stations, every busy card was passed over and 30 of 40 weeks listed something. The intervals of fares and components then held only two times in three, so the card now widens them too.

**Few weeks get a prior.** Nothing in two weeks shows how much a fare varies from week to week. A spread of 2% over the root of the earlier weeks is added to the measured one, and among few labels their own spread up to 5%. It decides only what is listed: in the intervals it would make those of random halves hold always. Adding it, rather than taking the larger, brought `lines` from 5.8% to 0.8%, together with 128 cards for 64. It costs power after one week: a move of 15% in 20,000 taps is found in 93% of weeks with counting noise alone and in 38 to 94% otherwise, where it was 82 to 100%. Applied to single days too, it hid a network's closed hour, so it is only for whole weeks.

## Cards that the modes leave out

Without a mode of cards nobody counts the busiest, and `lines` listed some card's move in 23% of unchanged weeks, and in 59% after one earlier week. This was tuned on the seeds 0 to 119, of 2,000 riders at 60 stations, and on fewer of 20,000 riders and of 300 stations.

| Option | Verdict |
|---|---|
| Count the cards all the same, by station and by one of 64 hashed groups | It is the only exact one, and was not built. A fit without cards is quick because it [never unpacks them](counting-cells-where-they-lie.md), and files would need a new field in every row. |
| Ask the input again, for the listed stations | Not built. A report has no input, and a card that has gone is in the earlier week's. |
| A move must exceed the root of the total's lasting variance | Worked through: it is about 19 deviations of a mean station, in any feed whose riders change. |
| **Measure the tail, and ask that much more of a move that one card could make** | Chosen |

**With four earlier weeks the tail can be seen.** We had looked at each week against the others, where a card that stays is no outlier. From one week to the next it is. The middle step's largest deviate is 5.5 in `lines` and 4.0 with 20,000 riders, against 2.5 to 2.7 in the other kinds of `generate` and in the bikes. That took 26% to 3%.

**With fewer it cannot.** One step of 60 stations is too little. What shows is that many stations move either way by more than their days explain: 10 times the variance in `lines`, 1.2 in `generate`'s default and 0.9 in the bikes. But `--kind neighbourhoods`, which has no such cards, has 8, and Hangzhou about as much. So it is a precaution that costs power. After one week, a fall of 30% at a busy station of `neighbourhoods` is found about half the time, where it was 72%. In `lines` of 2,000 riders it is found in 3%, where it was 62%, beside 59% of false reports.

| Step, after one earlier week | Lists anything |
|---|---|
| None | 59% |
| The root of that ratio, by the median station | 17% |
| The ratio itself | 9% |
| By the third station from each end | 4% |
| Through fits, where fares, components and new patterns were still judged as before | 8 of 30 |
| With one tail for all of a report's tables | 2 of 30 |

Three limits keep it from hiding true changes. A move of over 15,000 taps a week, a closure and a new label are judged as before. Some stations must have risen and some fallen, or the uneven fall of a fare would hide itself. And it applies only where the input has a column of cards, so that one word gives the sharper answer. Public feeds such as Hangzhou's have none, and there we would have given up true changes for good.

On the seed 104729, 8% and 6% of 100 weeks list anything, and 1 of 30 through fits. On the seeds that were tuned on, most of what is left is a station that one card all but closed, or a move beyond that bound. With only seven riders a station, 17 to 23% remain.

## The smallest change that can be told

After one week, "none of these changed" read as if nothing had. The verdict's threshold is now turned into a share of each label's count, and the report and `changes` give the smallest. A test moves stations by three quarters and five quarters of it.

## What is left

- An input without cards cannot tell one busy card from many riders.
- `anomalies` shares the verdict and `period_of`, but keeps its own rules for what it compares. They are no copy: it judges hours, so it sets aside a day that lacks a few, and it has both inputs, so it tries a filter on the rows where a report can only compare the options. One rule for both would change what each lists or refuses. What was there twice, the laying of dates into weeks, is now `week_numbers`.
- Halves of two of Hangzhou's weeks get intervals that always hold. They allow for how the weeks differ, which both halves share.
- A move of 18% in Hangzhou is found half the time against two weeks. Its last weeks lead up to the Spring Festival, and the stations' own changes there have a deviation of 3 to 5%.

## `changes`

With `INPUT` it runs a warm start and asks that result. For a mode on a running cluster, the job is cancelled once its rows are loaded, and the result is the model of its margins. Summing a margin as `anomalies` does would be quicker, but would have needed a second way to handle outages, partial days, private labels and other readings.

At ranks 8 and 16 without cards, a fall of 30% had been listed for no component. It is now found in 30 of 30 generated pairs of weeks.

## `anomalies`

It keeps its reading of inputs, outages and partial days, and judges by the same function. `scores.py`, the medians of periods and most of `closures.py` went ([the files](../experiments/scores-with-a-floor.md)). An earlier period's outages are no longer filled in by its model, and a mode that a list of outages names is summed apart, so that only the dark cells are left out.

Closures needed three things that a comparison of cells lacks: runs of hours, the same hours of several days, and the other earlier days of a kind as more evidence. `benchmarks/anomalies.py` removes one station's day, of 30 trips or more, from 17 weeks of bike trips:

| | Found of 95, with one earlier week | With four | Cells listed in the weeks as they were |
|---|---|---|---|
| `fe49e0b7`, which also asked the model | 93 | 94 | 9 and 9 |
| The day against the same day | 84 | 92 | 8 and 10 |
| And against all earlier days of its kind | 87 | 92 | 8 and 10 |
| With the weekend as an excuse only on a day that is like it, and a lower bar after a holiday | 92 | 93 | 10 and 11 |

These weeks were in view for the last two steps.

A result of an earlier release, or a question by modes that its sums lack, still has only a model. A Poisson fit matches each label's total, so that much is an observed count, and a cell is listed only where the total bears it out.

## The figures

These figures are of seeds that the method was not tuned on, though both real feeds were in view while it was made. The aims are that at most 5% of unchanged weeks list anything, that 90 to 99% of their intervals hold, and that 95% of the planted changes are found, with their size right within a fifth. A miss is in bold.

**Without fits,** by `python benchmarks/changes.py generated --seed 7919`. Each row has 400 weeks of 80 uneven stations and four fares. A station or fare of 20,000 taps gains or loses 15%. Each cell is for seven earlier weeks, two and one. With fewer than seven, only the first two aims apply.

| Beyond counting noise | Lists anything, % | Intervals hold, % | Found, % | Size right, % |
|---|---|---|---|---|
| Nothing | 0.5, 0, 0 | 97, 97, 97 | 100, 100, 93 | 100, 100, 93 |
| Nothing, at 500 very uneven stations | 0, 0, 0 | 96, 97, 97 | 100, 99, 74 | 100, 99, 74 |
| Parties of three | 0.5, 0, 0.2 | 97, 97, 97 | 100, 82, 38 | **92**, 72, 29 |
| Amounts of eight prices | 0, 0, 0 | 97, 97, 97 | 100, 100, 79 | 100, 98, 77 |
| Stations vary by 3% a day | 0.5, 0, 0 | 96, 97, 97 | 100, 97, 61 | 95, 94, 56 |
| Stations vary by 1% a week | 1, 0, 0 | 96, 97, 96 | 100, 99, 79 | 99, 94, 77 |
| Some stations vary far more than others | 4.8, 3, 1 | 96, 96, 95 | 97, 87, 50 | **90**, 81, 45 |
| Fares vary by 1% a week | 2.2, 0, 0 | 96, 96, 92 | 100, 84, 73 | 99, 82, 70 |
| Fares vary by 3% a week | 0.8, 0.5, 0.5 | 96, 91, **77** | **59**, 53, 50 | **43**, 39, 31 |
| Weather of 3% a day | 0.5, 0, 0 | 97, 97, 95 | 100, 100, 94 | 98, 91, 84 |
| A tenth of 2,000 riders replaced each week: 100 weeks of `generate`, with seven earlier weeks and one | 2, 3 | 94, 94 | | |
| The same with `--kind neighbourhoods` | 2, 4 | 96, 95 | | |
| With `--kind lines`, where one card can have thousands of taps | 0, 2 | 94, 92 | | |

The rows of `generate` were measured before a busy card widened the intervals. The size is the observed change, so it is off by as much as the week itself varies. One earlier week cannot show a variation that all stations share from week to week, so its intervals lack that. [The manual](../docs/comparing.md#how-well-it-does) has a later run, on the seed 104729.

**On real data,** by the same script with `real --data FOLDER`, 400 times each. The feeds are the Bay Area's bike trips of 2014, and 25 days of the Hangzhou metro.

| Case | Bikes | Hangzhou |
|---|---|---|
| Random halves of a week, and of two: lists anything, % | 0, 0 | 0, 0 |
| Their intervals hold, % | 97, 99 | 97, **100** |
| One of the ten busiest stations moves by 90%: found with seven earlier weeks and with one, % | **92**, **89** | |
| By 36%, with two earlier weeks and with one | | 100, 100 |
| By 27% | | 98, 99 |
| By 18% | | **51**, **63** |

**Through fits,** by `python -m benchmarks.changes_in_fits` with the seed 7919, and 6007 for `lines`. A report counts as listing anything if its total, a station, fare, component, weekday or hour is listed, or a pattern is called changed or new.

| Case | Outcome |
|---|---|
| Unchanged weeks of a dataset, in windows of eight: plain, and with outages, closed days, filters, late rows, erasures or new cards | 0 of 70 list anything, and 97% of the intervals hold. With erasures that is **99.9%**, since they widen every interval. |
| The same in windows of one week | 0 of 70, and 97% |
| Random halves of a real week: bikes, Hangzhou | 0 of 15 and 0 of 15; 97% and 97% |
| Two weeks of `generate --kind lines`, with 2,000 or 20,000 riders: its modes and components | 2 of 40, and 98% |
| A station, a fare or a component of 20,000 taps moves by 15%, in windows of eight | Each is found 10 times in 10, with its size right. |
| Without a mode of cards, at ranks 8 and 16, a component loses 30% after one earlier week | It is found 30 times in 30, with its size right. |

## Cases that the manual leaves out

- A very busy card has over 200 rows a week and three times the mean card's count. One that is seen at most stations stands for many riders, and does not count.
- Fewer than four earlier weeks cannot show how much weeks differ. A count is then taken to vary by another 2% with one earlier week, and by 1.2% with three.
- A list that `strip` withheld counts as changed. A changed `--leave-out`, `--key` or `--drop-incomplete` is allowed while the total is within 5%.

## Which periods the report compares

| The fit | What is compared |
|---|---|
| A window of several weeks, as in the [weekly schedule](../docs/datasets.md#a-weekly-schedule) | Its newest week, with the weeks before it |
| A week or less, after a warm start | That period, with up to seven earlier weeks. Each warm start passes their counts on to the next. |
| A longer period that shares no date with its warm start, as a month does | The whole period, with the same weekdays of the earlier one |
| A warm start in which no mode has dates, or only months | All of the new input with all of the earlier one, unless they are known to overlap or to differ in length |

It compares components, public labels, weekdays and hours of the day, and says which dates are on each side. If it [cannot compare them](../docs/comparing.md#when-it-cannot-tell), it says why.
