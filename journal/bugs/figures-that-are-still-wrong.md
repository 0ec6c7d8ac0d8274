# Figures that are still wrong

Status: open. Cases: none.

**Found by** a review of this journal, and by independent testing (both model-run). We reproduced each row of the table, and have not yet tried to fix them.

| How it shows | Cause |
|---|---|
| New cards without habits make an old component grow by 12%. | [Such a pattern stands out in no cell](../new-patterns.md). |
| `track` calls numbered days that overlap in part drift. | Numbers are not known to be days. |
| `anomalies` takes a baseline in dollars beside cents. | Only the kinds of values are compared. |
| Late rows before a period of five days count as a whole day. | A date is thin only beside another of its weekday. |
| `huber:0.25` fills in thinned counts at 0.3 of their level. | [The estimate is nearly a median](huber-filled-in-counts-too-low.md). |
| `expected --beside --cluster` refuses negative values. | The nodes' sums check the input as counts. |
| `inspect` lists the dates of a dense personal column, such as `signed_up:hour`. | It does not pair a rider's rows, as the fit does. |
| The dashboard has no time left for a weekly job whose last run was deleted. | Nothing records how long that took. |

**Tests.** Each has an expected failure in tests/cli/test_open_figures.py.

**Not reproduced.** A rarely observed station under a ridge came within 15% of its level in our one trial, which is a test there. We did not try `assign` beside a giant station, or a warm start's new label with under 0.5% of the values.
