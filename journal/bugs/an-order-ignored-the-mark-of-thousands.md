# `--order` ignored the mark of thousands

Status: fixed.
Cases: none

**Found by** a model-run test of 94699a4e.

**How it showed.** Under `--thousands .`, a correction with the version `1.000` lost to the row with `999`.

**Cause.** Only the column of values was read by that option.

**Fix.** The column of `--order` loses the mark too, by the same code. A dataset that an earlier release began reads as before, since it may have stored `3.000` as 3, which a later `2.000` would then beat. For the same reason the option should be given from a dataset's first add: a later one does not change what is stored.

**Tests.** `test_its_numbers_may_have_the_mark_of_thousands` and the next, in `tests/cli/test_order_of_files.py`.
