# Some moves still take back corrections unasked

Status: open.
Cases: none

**Found by** reading the fixes for archived files (model-run).

**How it shows.** A file is rewritten, renamed and moved to `processed/` in one step. Or a correction whose rows were dropped moves to `archive/`, and the file that it corrects comes late. Either way the corrections are lost, and nothing is asked. The dataset equals a fit of the files at their present paths.

**Cause.** In the first, neither bytes nor name tie the file to the stored one. In the second, only files that now sort after the late one are read again, so the two never meet.

**Tried.** Nothing.

**Tests.** The two strict expected failures in `tests/cli/test_archived_files.py`.
