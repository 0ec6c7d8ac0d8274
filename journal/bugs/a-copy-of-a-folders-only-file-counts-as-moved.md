# A copy of a folder's only file counts as moved

Status: open.
Cases: none

**Found by** seed 21 of `test_a_dataset_has_the_tensor_of_its_files_or_both_refuse`, with `DATASET_HISTORIES=40`.

**How it shows.** `early/0.csv` stays, and is sent again as `late/0.csv`, after its corrections. The add is refused because it "has moved", and asks for `--allow-overlap`. It passes if `early/` has a second stored file.

**Cause.** By reading: `settle_moves` looks only for a folder's unnamed files, so a folder that is copied whole counts as moved.

**Wrong guess.** That an upload hid the first copy. It shows without one.

**Tried.** Nothing was built.

**Test.** `test_a_copy_of_a_file_that_stays_in_another_folder_needs_no_word`, a strict expected failure.
