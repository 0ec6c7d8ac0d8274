# Undated repeats, and a few dated ones, passed between adds

Status: fixed.
Cases: cluster 16

**Found by** a reading of this journal's own limits (model-run).

**How it showed.** Without a key, the same undated rows in two files counted twice. So did up to 25 dated rows, which a fit refuses if a column of ids shows them. A copy beside its original was skipped, where a fit refuses.

**Cause.** An add compared only the stored columns, and only of dated rows. Undated rows such as card and station recur by chance, so a count of equal rows says nothing.

**Fix.** The ranges count what each new file shares with each stored one. The eight pairs that share most then get a fit's verdict on whole rows, if the earlier file is still at its path. If it is gone, the add is refused when one file has all the other's rows, and mostly as often.

**Test.** `test_rows_without_dates_are_compared_across_adds`, `test_a_few_repeated_rows_are_refused_as_in_a_fit` and `test_a_copy_beside_its_original_is_refused` in `tests/cli/test_add_verdicts.py`. `test_rows_may_equal_stored_ones_while_files_are_merged` added files that a fit refuses, since they differed only in a constant column; that column now varies.

**Cost.** Each range holds about 100,000 of an undated add's rows against the stored ones. Earlier files are read again only if they share over 0.1%.

**What no fix can see.** A partial repeat of an undated file that is gone looks like regular riders. Hashes of whole rows would show it, but would outlive an erasure.
