# A baseline without the dark mode crashes `anomalies`

Status: fixed. `e85b66e` does not have it.

Found by independent testing of the later fixes (model-run). With one dark station of 12,000, `anomalies --by fare --baseline B` ends in a `ValueError` if B has no mode of stations.

**Cause.** `_own_margin` calls `reading_without`, which asks the baseline for each mode whose labels are left out.

**Fix.** The filters are made once, from the first result, and every input is read with them. A model that lacks the mode loses the same part of its counts as the first result's does.

**Test.** `tests/cli/test_inherited_options.py`.
