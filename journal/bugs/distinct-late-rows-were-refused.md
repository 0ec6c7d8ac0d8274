# Late rows were refused though their cards told them apart

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** A dataset kept only stations and whole minutes. 100 late rows with other cards were refused as repeats, while a fit took the files. e85b66e refuses them too.

**Cause.** In crowded minutes the add refused before it compared whole rows.

**Fix.** It compares them first. That a fit would pass them is not enough, since a fit misses repeats in crowded minutes. The fit's samples must also show that 95% of each file's whole rows are distinct, without counters, and that the files share at most 0.1% of them.

**Tests.** `test_late_rows_pass_if_columns_that_are_not_kept_tell_them_from_repeats`, `test_columns_that_tell_no_rows_apart_excuse_no_repeats`.

**Cost.** Rows that are sent again with new random ids in crowded minutes now count as distinct, as in a fit. The earlier file must be at its path.
