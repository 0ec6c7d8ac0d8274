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

A period of a dataset asks at once, unless the fit's modes have one of the columns. Only the weeks of the first column would be read, so rows that the second keeps could pass unseen. Timed outages ask at once too, since two times of one day already give other weights.

Naming another column than the first rewrites every file, since each holds one week. An earlier drop's date is not carried over by itself, for that could delete rows which nobody asked to drop. A named column cannot be changed.
