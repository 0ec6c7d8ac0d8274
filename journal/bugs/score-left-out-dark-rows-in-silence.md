# `score` left out dark rows in silence

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it showed.** The result had an outage without an end. Of a later week's 45,303 taps, 39,367 were scored, with no note.

**Cause.** `score` discarded its job's note on those rows.

**Fix.** It passes the note on, as `assign` does. The rows are still left out, since the list says so.

**Test.** `tests/cli/test_closed_rows.py`.
