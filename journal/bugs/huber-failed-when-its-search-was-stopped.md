# `huber` failed when time ran out in its search

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to figures (model-run).

**How it showed.** A table of 991 cells with `--loss huber --time-limit 0.01` ended with "RunTrial failed: IndexError" and no result. e85b66e does the same.

**Cause.** A sample's nonzeros are sorted by a mode when a sweep first solves it. Narrowing read them without asking for that, and a stopped trial had made no sweep.

**Fix.** Both ask one method, which sorts them when needed. The other searchers and the predictive fit were read for state that a stop leaves unfilled, and have none.

**Test.** `test_a_trial_gives_rows_wherever_it_is_stopped` in `tests/model/test_time_limits.py`, under five losses.
