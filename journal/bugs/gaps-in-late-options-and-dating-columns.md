# Gaps in late options and dating columns

Status: open.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). No fix was attempted, for lack of time.

| What shows | Cause |
|---|---|
| A later add takes a `--missing` that names stored times (5,294 taps for 5,094), or that would have kept dropped `NA` rows (5,131 for 5,494). A fit's new marker likewise passes after such rows were dropped. | Neither the times' spelling nor the dropped rows are stored. |
| Beside its own `--unknown`, a dataset's fit takes any `--date-order` or `--time-format`, for the list alone. | Nothing records whether the list needed it. |
| A dataset's fit refuses `--columns` that repeat the header, which e85b66e took. | The header's order is not stored. |
| `1234 5678 0001`, `700,001.00` and a padded `700,001` erase nobody in a column of integers. | `forms.ungrouped` knows only bare groups of three. |
| Empty cells of a `--dated-by` column that is no mode are refused or cost their rows, even without a period. | `dating.named_among` has the column read for the result's dates. |
| Such a column with dates like `20250303` gives no period. | By reading: `dates_among` does not take it for dates. |

**Tests.** Those marked `OPEN` in `tests/cli/test_said_and_stored.py`.
