# A date that `--where` had emptied did not count as a day

Status: fixed.

**Found by** independent testing (model-run), before `--where` was released, on files and on datasets. One station had no taps for two weeks, while another ran on.

| Command | What happened |
|---|---|
| A warm start and its report | Four full weeks after four half-empty ones: the doubling was all put down to the calendar |
| `anomalies` | Two empty weeks of three gave no anomaly |
| `fit` of a file with dates but no times, as `day:weekday` | The emptied dates were refused as missing, since midnight was taken for the night before |

**Cause.** The period's days were those of the rows that were kept. What the readers saw before the filter only lifted the refusal.

**Fix.** The readers also say which dates a filter leaves out by their date. `period_of` counts the others, so `dates` and all that reads it agree.
`expected` has lost its own reckoning of them, and its refusal of an unnamed period. The price is that `--where` now parses every row's time in an unnamed period too, as it did in a named one.
Calling such dates partial would have spared that, but nothing could then be scaled, although the bytes tell.

**Left.** An end that is not named is still the first or last date with a kept row. A batch with an unreadable time in a row that is left out vouches for no date, so those may be named as missing.
`anomalies` [now judges](anomalies-passed-over-an-emptied-weekday.md) a weekday without any kept row.

**Tests.** `tests/cli/test_emptied_dates.py`.
