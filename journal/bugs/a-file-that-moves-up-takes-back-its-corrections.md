# A file that moves to the folder above takes back its corrections

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** `incoming/taps-2.csv` corrected 50 rows of `incoming/taps-1.csv`. Both were added, and the latter was moved up to `taps-1.csv`. The next add of the whole folder succeeded, and all 50 corrections were gone. e85b66e kept them.

**Cause.** [The rule for moved files](a-processed-file-took-back-its-corrections.md) asked only if the winner lay in a subfolder of the folder that both files shared, and was not of their series.

**Fix.** Two stored files that share a key never change places unasked, whatever their paths (`protocol/changes/reversals.py`). Moving them back keeps the corrections. `--allow-overlap` takes the new order, and later adds are not asked about that pair.
Nor does a moved file beat a new one that would have beaten it at a former path, unless the new one lies nearer to the present path.

Two more triggers fell to this: a file that is archived after its whole feed has moved, and a renamed file whose corrections were dropped.

**Tests.** `tests/cli/test_files_moved_up.py`, and the seeded `test_no_move_of_stored_files_changes_a_row_unasked` in `test_dataset_moves.py`.

**Cost.** Renaming `day-9` and `day-10` to dates now needs a word once if they share a key. So does a corrected file that is sent again after its first copy was deleted, which has the paths and bytes of a move. The notes keep up to three more paths for a file that has moved several times.
