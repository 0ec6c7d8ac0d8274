# Named dates are held against the rows

## The problem

Between `--since` and `--until`, any daytime row made a date count as present. With 1% late rows and Wednesday's file missing, a week converged on 283,122 of 339,812 taps, with status 0.

## The rule

A named date with under a tenth of the usual day's rows is missing until `--closed` names it. Its rows are then still fitted. Rows are counted before filters, lists and empty cells leave any out, so a quiet station is no missing file. A dataset has those counts in its record, and remembers the dates that an add closes.

The figures below are for the Bay Area's 326,339 bike trips of 2014, which have 44 windows of eight weeks and 51 single weeks.

| The usual day | Whole windows refused | Whole weeks refused | Flaw |
|---|---|---|---|
| The median | 7 | 0 | With four of seven files missing, it is itself a missing day. |
| The median by rows | 10 | 2 | One large festival makes every other day look missing. |
| The upper quartile | 10 | 2 | |
| **The median of the days above a tenth of that quartile** | 7 | 1 | |

The refused dates are 8 and 9 February, 30 November and 11 December, with 81 to 121 trips each.

## Sparing a date whose rows are not all late

`experiments/nearly_empty_dates.py` spares a date if some of its rows lie in a file whose median day is no later. It then delays 1% of the trips by a day, and removes the delivery of each window's last Wednesday.

| The files | Whole windows refused, of 44 | Missing Wednesdays found |
|---|---|---|
| Any, without sparing | 7 | 44 |
| One for each delivery | 0 | 44 |
| A partition for each date | 0 | 0 |
| One in all | 3 | 0 |

Sparing is perfect for daily deliveries. But a lake that is partitioned by date files the late rows under their own day, and those files look just like a quiet day's. So it would turn refusals that one word mends into wrong tensors, and was not adopted.

## Ends that a filter has emptied

A station without rows on Sunday and a partition such as `week=11` [can be the same bytes](bugs/a-filter-can-empty-an-unnamed-end.md). Dates that had rows before the filter, and lie beyond an unnamed end, are now partial. So nothing is scaled by their number until the end is named. An end that the filter did not empty stays as it was.

## Cost

Only a filtered read of a named period counts anything new. A first version made it about 9% slower, at 153 to 160 ns a row against 138 to 152. The count now also serves the search for days that a filter empties, and [the cost is gone](empty-cells.md#cost).

**Tests.** `tests/tensor/test_period.py` and `tests/cli/test_nearly_empty_dates.py`.
