# Choosing rows, and the service day

Analysts ask about parts of one feed: students, working days, the night buses. Each question needed a filtered copy of the files.
`--where`, three more parts of a time and `--day-starts` had to mean the same for files and for a dataset's tiles, and in every later command.

## The service day

| Option | For | Against |
|---|---|---|
| Subtract the four hours in the reader | One line | Hour 4 would be 08:00. Every page, title and check of "daytime" would have to add them back. |
| Pass the start to every function that folds a time | Times stay true | The opener, the margins, the period and the tiles' days would each have to know |
| **Move a time before the start back by a whole day** | One line too. The date, weekday, week and month are the service day's, and the hour is the clock's. Nothing after the reader changes. | Within a day the night sorts before the morning, so `Mon 01:00` is the night after Monday. The report says so. |

The move can be undone from the time itself, so a fit may give a dataset another start. That showed a wrong answer when we tried the commands:
tiles are folded by the quarter of an hour, so `08:10` silently acted as `08:15`. The start must now be a whole quarter.

A column of dates must not move, or every date would become the one before. Dates are often stored as midnights, so the type cannot tell.
A column moves if a part of it needs the clock, or if any of the cells sampled from any file is not a midnight.

A first day that is cut before noon still has its night, so the check for cut days sees it only if it is thin. `--since` and `--until` settle that.

## Filters

- They reuse the hashed lists of `--leave-out`, with their rules for zeros, case and UUIDs. So a list of cards is never recorded in the clear, and one function serves the reader and the tiles' lists of labels.
- A label that never occurs is refused, since `fare!=staf` would otherwise keep the staff. All filters see the same rows, so that one cannot hide another's label. Inherited labels need not occur.
- A date that a filter empties is not a missing file. The reader notes the days that it saw before filtering. Working the closed days out from the filter would have covered `time:weekday`, and not `fare=school`.
- A filter's column is read apart from the others. Tidying it in place would turn the value `1.000` into `1`.
- Wrong at first: `price=2.5` kept Parquet's number and silently dropped a CSV's `2.50`. Fractions now match without their last zeros.

Seconds to load 25 million raw taps on 2 cores, in three rounds of all five:

| Filter | At first | Now |
|---|---|---|
| None | 2.0 to 2.3 | 2.0 to 2.1 |
| `--day-starts 04:00` | 2.1 to 2.5 | 2.0 to 2.2 |
| By fare | 2.2 to 2.7 | 2.1 to 2.4 |
| By hour | 2.5 to 2.8 | 2.5 to 2.7 |
| By card | 6.7 to 7.3 | 3.2 to 3.4 |

Only the last row's code changed between the columns. We had assumed that looking each distinct label up once always pays. For cards, finding the distinct ones took 171 ns a row, and the lookup 20.
The checks for other spellings took 124 ns for zeros and 110 for case. They now strip only the labels that begin with a zero, and change ASCII's case with its own kernel (3 ns against 36).

## Cases that the manual leaves out

- In `--where`: A label that no row has is refused as a misspelling, and so is a row that has it in another spelling, such as `2,50` for `2.5`.
