# Some periods that were read differently still pass as alike

Status: open.
Cases: none

**Found by** reading [the fix](each-comparison-judged-readings-itself.md) (model-run).

| What passes | Why | What a fix needs |
|---|---|---|
| Both periods have `--drop-incomplete`, and one loses far more rows. | `dropped_rows` also counts those of other dates and of filters. | A count of its own, by date in a dataset |
| In a warm start or `track`, a stripped list is swapped for one of the same size. A baseline of `anomalies` gets only a note. In an earlier release's copy, for any of that column. | A digest would let the list be guessed. | The user's word |
| In `anomalies`, a later dataset leaves out a list of its own, and the earlier input is gone. There is only a note. | Neither input has the rows that it takes. | A count of those rows, since most such lists are slight |

None was tried.

**Test.** Expected failures in `tests/cli/test_read_alike.py`, for the first two.
