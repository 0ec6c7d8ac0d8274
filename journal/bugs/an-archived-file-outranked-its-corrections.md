# A file that was moved to `archive/` outranked its corrections

Status: fixed.
Cases: none

**Found by** independent testing of weekly use (model-run).

**How it showed.** `taps/archive/DATE.csv` sorts after every `taps/DATE.csv`. So later corrections lost, and earlier ones were taken back, with status 0.

**Cause.** The order of paths counted, though the order of the adds and that of the files' names both said otherwise.

**Fix.** An add is refused if a stored file would supersede another [only because it has moved](a-processed-file-took-back-its-corrections.md). It advises a folder that sorts first, or `--allow-overlap`.

**Not taken.** Letting the correction win would give another tensor than a fit of the folder. Such a fit knows no order of adds, and still goes by the paths, as the manual says.

**Test.** `test_an_archived_file_takes_back_no_correction_unasked` in `tests/cli/test_tidied_folders.py`.
