# `cluster forget` left an erasure pending on nothing

Status: fixed.
Cases: review-9

**Found by** an independent review of the code (model-run).

**How it showed.** A machine had left on SIGTERM over five minutes before. After `forget`, the erasure waited for no job and no machine, and never ended.

**Cause.** That `forget` changes only the roster's list of unwiped disks, which did not count as a change of the membership. So no sweep was due.

**Fix.** It counts.

**Test.** `test_forgetting_a_machine_that_left_long_ago_ends_the_erasure` in `tests/simulation/test_operators_steps.py`.

**Cost.** None.
