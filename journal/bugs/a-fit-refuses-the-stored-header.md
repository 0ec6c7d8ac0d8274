# A fit refuses the stored header

Status: open.
Cases: none

Found by independent testing of the fixes to options and dates (model-run). A dataset's fit refuses `--columns` that repeat the header, which e85b66e took.

**Cause.** The header's order is not stored.

**Fix.** In part: the names are taken if the stored modes are among them in their order. Another order is still refused, since it may be a swap.

**Tests.** `test_a_datasets_fit_may_repeat_the_header` and the test before it in `tests/cli/test_said_and_stored.py`.
