# Components were divided by the later weights

Status: fixed. The division still has no riders.
Cases: K12, K62

**Found by** a second reader of the tests, and by the random quarters.

We had put an error of 11% in a small component down to the missing riders. It had other causes. These are each component's errors against a division by cards, in `tests/cli/test_changes.py`:

| Step | Rank 4, one kind doubled and one down 70% | Rank 3, a steady week |
|---|---|---|
| Before | Up to 10.8% | Up to 3.1% |
| The later fit's patterns get the earlier weights, since the solve starts from the earlier side. | 1.4% | 3.1% |
| The fitted period's sums are scaled to its weights, which the fit divided by riders. | 1.7%, and 3.0% beside a renamed station | 0.2% |

- **A renamed station** was a new pattern, and its components fell. A label that begins when another ends, is about as busy, and has its hours and fares, is now joined with it. At first that hid a fare code that gave way to another, which is drift. So it needs a mode of ten labels. It also took a station that came back from a declared outage for the new name of one that had shut, so an outage is neither an end nor a beginning. That in turn let two hours' outage of all stations undo a new name, since both names seemed to exist that day (v4-7). An outage of most labels now counts for none (`test_an_outage_of_all_stations_undoes_no_new_name`).
- **The components did not add up.** The cells of a new pattern lost their usual counts on both sides, and a pattern under 0.5% was lost altogether: 25,404 for 25,522 taps. Only the excess is set apart now, and `changes --by component` has a row for it.

**The test that was loosened** has its renamed station again. It holds the earlier side to the weights exactly, a steady week to 0.5%, and the grids to 0.5%, and it bounds the intervals. Where components have doubled it allows 4% of each, and not the first 0.5%: the sums' own standard error is 0.5 to 1.5% there, and a merged component was 3.5% off. The report says that the division can be off by a few percent.
