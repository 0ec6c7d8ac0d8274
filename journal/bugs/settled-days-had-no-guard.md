# After `--settled-before`, old rows undid corrections unnoticed

Status: fixed where the stored files still exist. If they are gone, a copy of one is asked about. Open for a copy that is cut down to its corrected rows.
Cases: K14

**Found by** a model-run reading of the manual of `94699a4e`.

**Cause.** Releases up to `fe49e0b7` kept no hashes of corrected rows, nor does `--reverts`. The option ended the question for the later days, and put nothing in its place.

**Fix.** Each stored file with rows from the week before that date on is read once more, by the next add that names it. Its rows that lose to a different stored one get their hashes, and count as lost in that same add.

**Wrong guess.** Reading the files seemed enough. But rows that are not to be stored never met their stored rivals, so only those keys got hashes which a new row also had.

**Cost.** One more reading of those files, which was not timed.

**Test.** `test_after_that_word_the_stored_files_give_the_hashes` in `tests/cli/test_forgotten_hashes.py`.

## If the first file is gone

Nothing then remembers the corrected rows. A new row that differs from a stored one is an old copy in one history, and a second correction in another, with the same bytes.
But the rest of the new file tells. If at least half of it repeats corrected files that never gave their hashes, and it would change rows of a file that corrected one of those, the add stops. It says to name the first file, to leave the copy out, or to say `--allow-overlap`.

**Rejected.** Asking about every change to a correcting file's rows would catch the cut copy too. But in a nightly feed every file corrects some other, so a feed that archives its files would be asked each night, after it has given its word. Letting such rows lose, as the expected failure first required, would discard true second corrections.

**Tests.** `test_a_copy_of_a_settled_file_that_is_gone_takes_no_correction_back` there. `tests/cli/test_open_repeats.py` has the cut copy, as an expected failure.
