# With `--no-reverts`, a late correction lost to a repeat of the old row

**Found** by a model-run test of `e7d4e815`. `94699a4e` has it too.

**How it showed.** Saturday's export repeated 50 of Thursday's taps. Friday's corrections of them came late, and were discarded. On time, they counted.

**Cause.** A repeat takes the stored row over, with its own file's place, and leaves no hash. A stored row was never taken for an old copy.

**Fix.** Under `--no-reverts`, an add reads a file again if it sorts before a new one and has lost rows to a file after that. A stored row is an old copy if its equal comes before a new, different row.

**Rejected.** Letting an equal row stay with its first file needs no reading. But it does nothing for rows that are stored already, or that came before the word was said. And an edit of the repeating file would no longer be noticed after an erasure.

**A new tester** found that the correction still lost if the repeating file was read again too, since only its stored row counted as old. That is mended.

**Tried and undone.** Where the first file is not named, the add asked for it. But `lost_to` is by file, and also names files that correct, so that stopped a late day of an ordinary feed. Asking only about files that were never corrected was silenced by one corrected tap, and still stopped a feed with one repeated tap. Only a record for each row could tell.

**Still open.** If the first file is not named in that add, has lost rows to over 32 files, or itself comes after both others, the last row by name counts, as in a fit of the files. `tests/cli/test_open_repeats.py` has the first and the last as expected failures.

**Cost.** A late file has some earlier ones read again. That was not timed.

**Test.** `test_a_late_correction_beats_a_later_repeat_where_nothing_reverts` in `tests/cli/test_dataset_order.py`. The plain account in `tests/tensor/test_contests.py` has the new rule too.
