# Incomplete rows are spread evenly over filters and days, and count after their repair

Status: fixed.
Cases: none

**Found by** reading [the fix](readings-that-still-pass-as-alike.md), and by independent testing of figures and adds (model-run).

**How it shows.** A dataset has two weeks of 45,000 taps, added with `--drop-incomplete`, and the second is fitted.

| The second week lost | `incomplete_rows` | Truth |
|---|---|---|
| 20% of one station's fares, and the fit has `--where` for that station | 8 | 300 |
| 20% of its times, in a file with both weeks | 4,053 | 9,101 |
| 20% of its fares, and those rows were sent again whole under `--key` | 9,101 | 0 |

Two periods are compared if their shares are within 1%. So in the first two cases a loss can be listed as a fall, and in the third the comparison needs `--read-alike`.

**Cause.** A dataset keeps two counts a day, and no label or key of a dropped row. Rows without a time are spread over their batch's days as the others are, also in a fit of files.

**Fixed** by [storing those rows](../empty-cells.md), and counting them when a tensor is opened.

**Test.** `test_incomplete_rows_are_counted_where_they_are_missing` in `tests/cli/test_like_periods.py`.
