# Ordinary files were refused with a wrong cause

Status: fixed.
Cases: input-13 (but for the glob)

Found by independent testing of the readers (model-run). Each had its own cause.

| File | Cause | Fix |
|---|---|---|
| A quoted line break after a space, once the file had two pieces | A space counted as the ordinary character before a closing quote | Spaces beside a quote are passed over. Stored jobs keep their cuts. |
| Parquet named `taps.2025-03-03` and `taps.2025-03-04` | The dates were taken for the suffixes of two formats | Only a suffix that names a format counts |
| `date+clock` with a duration | It was cast to its number of ticks | It is written as a clock |
| `date+clock` with `3/17/2025 0:00` | Midnight was known only as `00:00` | Both are dropped |

**Tests.** `test_quotes_that_swallow_nothing_are_read`, `test_parquet_files_whose_names_differ_after_a_point_are_two_tables` and `test_dates_are_joined_to_clocks_as_tools_write_them`, in `tests/tensor`.
