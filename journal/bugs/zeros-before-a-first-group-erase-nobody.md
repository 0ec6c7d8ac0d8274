# An id that differs in the zeros before its first group erases nobody

Status: fixed.
Cases: none

**Found by** reading [the fix for ids with marks](an-id-with-marks-erases-nobody.md) (model-run).

**How it shows.** A dataset has the card `0070-0021`, and a list has `70-0021`, or the other way round. The erasure counts the label as absent, and the rows stay. `700021` beside `00700021` is refused as another spelling.

**Cause.** `labelling/marks.py` compares two ids that both have marks group by group, and keeps the zeros of each group.

**Tried.** Nothing.

**Test.** `test_zeros_before_the_first_group_make_no_id_absent` in `tests/cli/test_erased_marks.py`, a strict expected failure.

**Fix.** Every label with the same letters and digits [is doubted](../erring-toward-erasing.md), whatever its marks, case and leading zeros. The test is a plain one now.
