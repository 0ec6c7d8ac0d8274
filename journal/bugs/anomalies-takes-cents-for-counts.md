# `anomalies` takes each cent for an event

Status: open.
Cases: none.

**Found by** independent testing of the clients (model-run), as a lead.

**How it showed.** With `--value cents`, two ordinary generated weeks listed 157 and 2,457 cells by station and hour of the week. By weekday and by station they listed none.

**Cause.** Scores assume Poisson noise in the value. A quiet hour with no fare of 150 cents, where there was one, is then far out, and the measured variation is capped.

**What failed.** `experiments/unit_of_amounts.patch` finds what one event is worth, and all periods are judged in that unit. It is the variance over the mean, at the median label.
It is used only where the values seem to be no counts: most labels have an empty cell where 20 or more were expected, and under 1% of the other cells are 1 or less. Input without a value column is never touched.

Cells listed for an ordinary week, against the earlier input, by station and hour / by station and weekday. The values were drawn at random for each row.

| Rows | Values | Without | With it |
|---|---|---|---|
| Bike trips, 15 September 2014 | Four fares in cents | 467 / 42 | 0 / 0 |
| The same | Seconds, log-normal | 750 / 41 | 0 / 0 |
| Generated, 35,000 taps | Cents | 137 / 0 | 0 / 0 |
| Generated, 700,000 taps, against the model | Cents | 13 / 0 | 13 / 0 |

A station's outage of a day was found in every run. Values of 1 and fares in euros kept a unit of 1, and their lists.

Independent review (model-run) showed that it took true counts for amounts, and then hid outages without a word. It was undone, since a false entry can be seen and a missing one cannot.

| Daily counts of 100 stations | Without | With it |
|---|---|---|
| Ten outages on Tuesday, while 60 stations lack Sunday | 10 listed | 4 |
| Every station lacks a day, and not all the same | 100 closures, 5 outages and 5 surges | 38, 0 and 0 |

One unit also suits no network with unequal fares. With 100 and 900 cents on the bike trips, a day's outage was missed at four of the five busiest stations.
The wrong guess was that most labels cannot have a closure at once. A strike does that, and so does a last day that not all have reported.

**Not built.** Dividing always by the measured lumps would count the variation of large true counts twice, and lower every score of a busy network. Summing rows beside values tells nothing, since a row of a table of counts is many events.

**Tests.** In tests/cli/test_hidden_closures.py, `an_ordinary_week_in_cents...` is expected to fail. `outages_in_daily_counts...` fails with the patch.
