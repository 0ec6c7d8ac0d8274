# A file that moves to the folder above takes back its corrections

Status: open.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it shows.** `incoming/taps-2.csv` corrects 50 rows of `incoming/taps-1.csv`. Both are added, and the latter is moved up to `taps-1.csv`. The next add of the whole folder succeeds, and all 50 corrections are gone. The manual says that it is refused. e85b66e kept them.

**Cause.** [The rule for moved files](a-processed-file-took-back-its-corrections.md), `_refuse_archived_winners` in `protocol/changes/moves.py`, asks only if the winner lies in a subfolder of the folder that both files share. That was meant to let renamed files through, but this one has kept its name.

**Way around it.** Move added files to a folder that sorts first, such as `0-done/`.

**Test.** `tests/cli/test_files_moved_up.py`, expected to fail. Its control leaves the file in place.
