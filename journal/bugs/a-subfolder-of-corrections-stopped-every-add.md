# A subfolder of corrections stopped every add

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** `corrections/DATE.csv` corrects `DATE.csv`, and the next day's file repeats a few of those rows. Each add was refused, and its advice would have lost the corrections. e85b66e took them.

**Cause.** [The rule for archives](an-archived-file-outranked-its-corrections.md) took any subfolder for one.

**Fix.** It now asks only about [a file that has moved](a-processed-file-took-back-its-corrections.md). One that lay in `archive/` when it was first added goes by its path, as in a fit and in e85b66e.

**Test.** `test_corrections_in_a_subfolder_need_no_word...` in `tests/cli/test_untidy_feeds.py`.
