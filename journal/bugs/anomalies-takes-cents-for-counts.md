# `anomalies` takes each cent for an event

Status: fixed.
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

## The user says it once

The bytes cannot tell 250 taps from 250 cents, so `--value-is` does. A result records it, a warm start inherits it with the column, and `anomalies` refuses any value but `count` until it is known.
For an amount the margin also sums the squares, and each label is scored in its own unit, Σv²/Σv over the input and the earlier inputs that can be read. A sum of random fares varies as a Poisson count of such units does.

Nine pairs of real weeks of bike trips got four random fares, nine times as high at a quarter of the stations. Each later week had four outages of a station's day planted in turn.

| Against | Cells listed in the weeks as they were, by hour / by weekday | Outages found of 36 |
|---|---|---|
| The earlier input, before | 5,130 / 433 | 34 |
| The earlier input, now | 0 / 0 | 36 |
| The model alone, before | 3,643 / 400 | 34 |
| The model alone, now | 0 / 0 | 35 |

**Rows that are sums.** In a table of each station's daily takings, Σv²/Σv is a whole day, so an outage would be one missing event, and pass in silence. There the cells vary far less than their rows imply.
Where they have under half of that variance, the unit is the dispersion that is measured on the cells, from their rises alone.

**Tests.** tests/cli/test_anomalies_in_amounts.py. `an_ordinary_week_in_cents...` now says that its value is an amount.

**Cost.** A column of counts under another name, such as `taps`, needs `--value-is count` once. An amount in a column that is called `count` is still taken for a count unless the user says otherwise.
