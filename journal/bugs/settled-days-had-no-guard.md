# After `--settled-before`, old rows undid corrections unnoticed

Status: fixed where the stored files still exist. Open for corrections whose first versions no add names again.
Cases: K14

**Found by** a model-run reading of the manual of `94699a4e`.

**Cause.** Releases up to `fe49e0b7` kept no hashes of corrected rows, nor does `--reverts`. The option ended the question for the later days, and put nothing in its place.

**Fix.** Each stored file with rows from the week before that date on is read once more, by the next add that names it. Its rows that lose to a different stored one get their hashes, and count as lost in that same add.

**Wrong guess.** Reading the files seemed enough. But rows that are not to be stored never met their stored rivals, so only those keys got hashes which a new row also had.

**Cost.** One more reading of those files, which was not timed.

**Test.** `test_after_that_word_the_stored_files_give_the_hashes` in `tests/cli/test_forgotten_hashes.py`.
