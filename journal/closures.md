# Finding a closure that repeats

The bike trips of 2014 have a fit of rank 4 for each week. In each week a station with 30 trips or more in those hours was shut from 7 to 10 on all working days, and another from 16 to 19.
The generated weeks have 100,000 riders and 12,000 stations at rank 32, and a tenth of the riders is replaced; 60 stations with 200 morning taps or more were shut. All figures are by station and weekday.

## What to compare with

Recording margins in the result was weighed again, and not built. The hours of each station would serve this question, but not `--by station,fare`. They are exact counts of one or two taps in a file that is shared,
earlier results would have none, and every export would need a pass over the blocks. The earlier input, where it can be read, already is that record: the fault was that it was treated as a model.
So every result, of any release, gets the same: the counts if its files are unchanged, and otherwise the model, with what that cannot judge counted aloud.

## Rules

They were chosen on bike weeks 4 to 25, and on the two generated weeks.

| With the earlier counts | Bikes: found of 44 | Cells in 22 weeks as they were | `neighbourhoods`: cells in an ordinary week | Found of 60 |
|---|---|---|---|---|
| Before | 0 | 4 | 26 | 0 |
| Runs of silent hours, scored against the model as cells are | 43 | 27 | | |
| Scored as two noisy counts | 40 | 9 | 4,749 | 58 |
| **And only those that are larger than the openings** | **40** | **9** | **40** | **34** |

- **A fit shares its week's noise.** Runs are chosen for being empty, so ten expected trips were listed again and again at quiet stations. Of the cells that remain, some are real: 2nd at Folsom has no trips for nearly three days in April.
- **One rider can be a stop's whole morning.** In `neighbourhoods` such runs fall silent at a tenth of all stations in any week. With the weeks swapped the same code finds as many, which gives the score that an ordinary week reaches.

| With the model alone | `lines`: cells in an ordinary week, and found of 60 | `neighbourhoods` |
|---|---|---|
| Before | 0, 0 | 25, 0 |
| The label's total must have fallen by half of the loss, and by more than the median total varies | 0, 47 | 652, 11 |
| And by more than the suspects' totals that rose | 0, 35 | 186, 5 |
| **And by more than all totals that rose, but three** | **0, 9** | **53, 4** |

The last was taken, since what it does not list it counts in the warning, and a false cell has no such remedy. A total that fell by seven times the loss once bore out a model's error, so it now counts for at most twice the loss.

## On weeks that nothing was tuned on

Bike weeks 26 to 50, with 50 closures.

| | Found: by hour, weekday, station | Missed without a word | Cells in the weeks as they were |
|---|---|---|---|
| Before | 0, 0, 1 | 50, 50, 49 | 4, 4, 1 |
| With the earlier input | 46, 46, 40 | 1, 1, 6 | 11, 10, 6 |
| Without | 31, 31, 33 | 0, 0, 5 | 6, 6, 4 |

With the earlier input, `lines` lists nothing in its ordinary week and finds all 60.
