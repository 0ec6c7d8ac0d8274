# A `cluster resume` that lost nothing said that erasures were undone

Status: fixed.
Cases: a later find

**Found by** independent testing of the operator's tools (model-run).

**How it showed.** Two of three hosts returned, and the operator resumed. `status` said that the dataset had gone back to its latest version, and `keep-files` was off.

**Cause.** Every dataset was marked as restored whenever a new line was ordered.

**Fix.** Only `--lose-history` marks them, since without it a resume that may lose anything is refused. No resume ends `keep-files`.

**Test.** `test_only_a_resume_that_may_lose_history_says_that_datasets_went_back` in `tests/cluster/test_plain_restarts.py`.

**Cost.** None.
