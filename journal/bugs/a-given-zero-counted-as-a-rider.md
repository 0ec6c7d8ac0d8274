# A given zero counted as a rider

Status: fixed for a mode's labels.
Cases: none

**Found by** a model-run test of 94699a4e.

**How it showed.** Under `--absent unknown`, a stripped copy named a station that one rider used, since the input gave a zero there for each other card.

**Cause.** `users_in` counted entries, and only that option keeps entries of zero.

**Fix.** It counts nonzeros. A first try asked `Block.only_given`, which is set only after the count, so the test still failed.

**Not looked into.** The riders of a filter's labels are counted from rows, in `filtered_users.py`, which does not look at values.

**Test.** `test_a_given_zero_is_no_rider` in `tests/cli/test_rare_labels.py`.
