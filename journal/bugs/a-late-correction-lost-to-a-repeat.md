# With `--no-reverts`, a late correction lost to a repeat of the old row

**Found** by a model-run test of `e7d4e815`. `94699a4e` has it too.

**How it showed.** Saturday's export repeated 50 of Thursday's taps. Friday's corrections of them came late, and were discarded. On time, they counted.

**Cause.** A repeat takes the stored row over, with its own file's place, and leaves no hash. A stored row was never taken for an old copy.

**Fix.** Under `--no-reverts`, an add reads a file again if it sorts before a new one and has lost rows to a file after that. A stored row is an old copy if its equal comes before a new, different row.

**Rejected.** Letting an equal row stay with its first file needs no reading. But it does nothing for rows that are stored already, or that came before the word was said. And an edit of the repeating file would no longer be noticed after an erasure.

If that file is not named, and new rows lose to one that took rows from it, the add asks for it or for `--allow-overlap`. I first left that out, to spare feeds that archive. But a feed that uploads names only its new files, and would never have had the fix.

**A new tester broke both.** The correction still lost if the repeating file was read again too, since only its stored row counted as old. And the question stopped a late day in a feed that never repeats a row, since `lost_to` also names files that correct. It now comes only for a file that has lost rows to repeats alone. The two tests after the one below show these.

**What stays.** If the first file is not named and has also been corrected, has lost rows to over 32 files, or itself comes after both others, the last row by name counts, as in a fit of the files.

**Cost.** A late file has some earlier ones read again. That was not timed. If they are gone, a late file whose rows were corrected meanwhile can be asked about.

**Test.** `test_a_late_correction_beats_a_later_repeat_where_nothing_reverts` in `tests/cli/test_dataset_order.py`. The plain account in `tests/tensor/test_contests.py` has the new rule too.
