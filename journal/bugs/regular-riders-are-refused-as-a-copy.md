# Regular riders of an undated dataset are refused as a copy

Status: open.
Cases: none

**Found by** independent testing of the fixes (model-run).

**How it shows.** A dataset keeps only card and station. Monday's file of 60 pupils is deleted after its add, and Tuesday's has 55 of them. The add is refused, and offers `--allow-overlap`. e85b66e took it.

**Cause.** [A file that has only a deleted file's rows counts as its copy](repeats-passed-between-adds.md). In the stored columns, Tuesday's file equals the first 55 rows of Monday's.

**Options.** Without the rule, a copy that was sorted anew or cut short counts twice in silence, which is worse. A sketch of each file's other columns would tell the two apart, but it is new stored data that an erasure must reach. It was not tried. Keeping the time as a column, or the earlier file, avoids the refusal.

**Test.** `test_regular_riders_without_dates_are_no_copy_of_a_file_that_is_gone` in `tests/cli/test_ordinary_adds.py`, expected to fail.
