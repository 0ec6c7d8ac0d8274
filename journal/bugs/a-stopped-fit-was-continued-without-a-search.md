# Continuing a stopped fit skipped the search, and converged 5% short

Status: fixed.
Cases: losses-4

**Found by** independent testing of the losses (model-run).

**How it showed.** A warm start from a fit that `--time-limit` had ended said `converged` at 0.6536, where a fresh fit has 0.6879.

**Cause.** The search is skipped if the earlier patterns explain as much as they did. That proves something only if they were the best that a search could find.

**Fix.** An earlier result is settled if it converged, held no mode fixed, and has no note that the time limit cut its search short. Only such a result can spare the search. A warm start now writes that note too, so a chain of hurried fits does not pass for settled. All three seeds of the case reach 0.6879.

**Cost.** Such a warm start runs the search.

**Test.** `test_from_a_stopped_fit` in `tests/cli/test_warm_against_fresh.py`.
