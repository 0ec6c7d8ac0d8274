# Next week's `8:00` was not the result's `08:00`

Status: fixed.
Cases: none

**Found by** independent testing of the clients and connectors (model-run). b34adea has it too.

**How it showed.** After a spreadsheet had saved the same rows, `assign` ended with 0 and put 109 of 300 cards in another component. The afternoon's slots still matched, so no guard fired. Booleans in Parquet and `True` in CSV were refused as sharing no label.
`predict` failed on a file's own `13/03/2025`, and gave NaN for booleans against `True`, and, unlike b34adea, against 0 and 1.

**Cause.** The key by which a later label finds an earlier one knew idle zeros only in whole numbers, and no truths. `predict` cast dates and booleans by Arrow instead of asking the reader.

**Fix.** `spellings.loosely` also drops a clock's idle zeros, and takes truths as 0 and 1. `predict` reads dates with the reader, in the result's order of day and month, and tries a truth's spellings.

**Cost.** Three more passes over a mode's labels where some label is new. Not timed.

**Tests.** `tests/tensor/test_other_spellings.py`: `test_next_weeks_clock_times_and_truths_find_their_rows`, and `test_predict_takes_the_fitted_files_own_dates_and_truths`.
