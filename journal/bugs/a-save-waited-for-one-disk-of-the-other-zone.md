# A save waited for one slow disk of the other zone

Status: fixed.
Cases: none. Found by [reading the promises against those of `e85b66e`](../promises-that-were-reworded.md).

**How it showed.** With three machines in each of two zones, one slow disk held up every save, although its neighbours were idle. Two slow disks did the same without zones.

**Cause.** A node replaced a keeper only when that refused.

**Fix.** If a file waits only for keepers whose disks are slow, one more is asked. Slow is judged by the keeper's own word, against the time of the first copy, so a full link gets no further copies.

**Cost.** A file may have a fourth copy.

**Test.** `test_a_save_goes_round_the_slow_holders_that_would_have_made_it_saved` in `tests/simulation/test_slow_disks.py`.
