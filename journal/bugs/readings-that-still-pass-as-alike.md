# Some periods that were read differently still passed as alike

Status: fixed.
Cases: none

**Found by** reading [the fix](each-comparison-judged-readings-itself.md) (model-run).

| What passed | Why | Fix |
|---|---|---|
| Both periods had `--drop-incomplete`, and one lost far more rows. | `dropped_rows` also counts those of other dates and of filters. | Readers count them by date, and a dataset keeps those counts. Shares that differ by 1% of the rows count as another reading in a warm start and in `track`. |
| A stripped list was swapped for one of the same size. | A digest would let the list be guessed. | It is named as unchecked. A warm start treats it as changed, and `anomalies` leaves such a baseline out, until `--read-alike`. |
| In `anomalies`, a later dataset left out a list of its own, and the earlier input was gone. | Neither input has the rows that it takes. | The earlier model has them, so the list is tried on its rows. Without that mode it is refused until `--read-alike`. |

**What the first fix got wrong,** as independent testing of the fix (model-run) found. It divided all lost rows by the fitted ones. With 2% lost in both weeks, `--where fare=student` or a week that was sent twice under `--key` made the shares differ, and falls of 40% and 49% went unlisted. Readers now count the complete rows beside the lost ones, and only their ratio by day is used.

**Cost.** A warm start from a stripped copy with a private filter now needs `--read-alike` for its changes. A dataset's record has two numbers for each day that was added with `--drop-incomplete`, and every batch that is read with it is counted by day.

**Left.** The rows are [spread too evenly](incomplete-rows-are-spread-too-evenly.md). An earlier release counted no incomplete rows, so its results and adds cannot tell. `anomalies` lists the cells that incomplete rows have left short, as it does for any lost rows.

**Test.** `tests/cli/test_read_alike.py` and `tests/cli/test_like_periods.py`.
