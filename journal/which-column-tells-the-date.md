# Which column tells a row's date

**The problem.** [A drop went by a card's day of issue](bugs/a-drop-went-by-the-first-column-of-dates.md). Nothing in the bytes says which of two columns is meant.

| Option | Why not |
|---|---|
| Prefer the column with times of day | Not built. It is another guess: `activated_at` beside `travel_date` loses every row. |
| Refuse a first add with two such columns | Not built. It stops users who never drop, and does nothing for stored datasets. |
| Refuse every drop and period until it is said | Built for periods. It refused a timestamp beside its own date, which is ordinary input. |
| **Go on only where the answer does not matter** | Chosen |

A drop goes ahead unasked if each row that it deletes is too early by every column. Then nothing is lost, whichever was meant. It may delete too little, which `dataset show` tells and a second drop mends. Later adds hold their late rows to the same rule.
A period of files goes ahead if every column keeps the same rows.

A period of a dataset first asked at once, since only the weeks of the first column would be read, and rows that the second keeps could pass unseen. That refused a timestamp beside its own date again (erasures-7). Now such a fit reads every week, and compares the columns row by row as a fit of files does. Timed outages still ask at once, since two times of one day already give other weights. So does `unload`, which cannot read its lost week.

A fit with one of the columns among its modes goes by that one, as a fit of the files does. But that held a dataset's outages against the cards' days of issue (erasures-9). It now asks if the dataset has timed outages and its days go by another column, unless that one has only dates and the fit's has times. Going by the first column unasked would be wrong wherever the day of issue comes first.

Naming another column than the first rewrites every file, since each holds one week. An earlier drop's date is not carried over by itself, for that could delete rows which nobody asked to drop. A named column cannot be changed.

## Columns that are no modes

[A fit whose only dated mode was the day of issue](bugs/a-fits-only-dated-mode-tells-the-date.md) went by it unasked. Many feeds have a second column of dates, so asking whenever any row differs would refuse most of them. These differences do not count:

| Difference | Why not |
|---|---|
| The two dates are within a day | They are of one event, as a service day or an upload is, and the fit's own mode gives whole days |
| The other column has no row in the period | Nobody means an empty tensor. That covers birthdays and most expiries. |
| With both ends named, the other column would only keep fewer rows | That is any week's file beside a day of issue. A wrong column passes only if every row of the true period lies in its period too. |

## Outages on another column's dates

[An outage by `time` must reach a mode of `day`](bugs/a-datasets-outage-is-spread-over-a-column-of-dates.md), but not one of `issued`. Refusing both would leave no way to fit by the day of issue. Judging by the mode's labels fails where the cards were issued within the period. So the rows are counted.
Treating a column that nearly agrees as the same would put a night's rows into cells that are declared dark, so that is refused.

## Cases that the manual leaves out

- A period or timed outages ask for `--dated-by` where the choice matters. A fit by dates, weeks or months alone also asks if a column that is no mode would keep other rows, whose two dates are over a day apart. Without it, a period that could go by several reads all of a dataset's weeks.
- In a dataset: If the rows have several columns of dates, give `--dated-by COLUMN` once, to an add or a drop, to say which one is the row's date. Until then the first column is used, and a drop is refused if another column would keep any of the rows. Naming another column than the first rewrites the dataset.
