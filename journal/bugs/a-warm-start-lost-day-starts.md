# A warm start lost `--day-starts`

Status: fixed.
Cases: none

Found by independent testing of the fix in `a-dataset-ignored-how-cells-were-to-be-read.md` (model-run). The result of a dataset with 04:00 started a fit of one that named no hour, whose days then began at midnight.

**Cause.** Every borrowed option was dropped, whether or not the dataset had one to put in its place.

**Fix.** The hour stays unless the dataset names its own.

**Tests.** `tests/cli/test_said_and_stored.py`.

**Cost.** None.
