# A copy of a folder's only file counted as moved

Status: fixed.
Cases: none

**Found by** seed 21 of `test_a_dataset_has_the_tensor_of_its_files_or_both_refuse`, with `DATASET_HISTORIES=40`.

**How it showed.** `early/0.csv` stays, and is sent again as `late/0.csv`, after its corrections. The add was refused because it "has moved". It passed if `early/` had a second stored file.

**Cause.** `settle_moves` looked only for a folder's unnamed files, so a folder that is copied whole counted as moved.

**Wrong guess.** That an upload hid the first copy. It showed without one.

**Fix.** With a key, a folder's only file is looked for at its own path too, unless the dataset has no other, or another folder has moved in the same add. The first fix lacked the last condition, and so refused a feed that was copied together with its one file of corrections.
Larger folders that are copied whole still count as moved. Otherwise a feed that is copied to a disk that sorts earlier would lose every later correction to its old files, in silence.

**Tests.** `test_a_copy_of_a_file_that_stays_in_another_folder_needs_no_word`, `test_a_feed_that_is_copied_whole_has_moved` and the one after it. Seed 21 always runs.
