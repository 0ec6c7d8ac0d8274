# A baseline without the dark mode crashes `anomalies`

Status: open. `e85b66e` does not have it. No fix has been tried.

Found by independent testing of the later fixes (model-run). With one dark station of 12,000, `anomalies --by fare --baseline B` ends in a `ValueError` if B has no mode of stations.

**Cause.** `_own_margin` calls `reading_without`, which asks the baseline for each mode whose labels are left out.

**Test.** An expected failure in `tests/cli/test_open_inherited_options.py`.
