# One gate's outage darkened its station

Status: fixed.
Cases: none

Found by independent testing of datasets (model-run). A dataset's fit had 2,543 taps, and that of its files 2,800.

**Cause.** A dataset forgot the columns that it did not store, and took `gate` in a list for a remark.

**Fix.** It keeps their names, from all its adds. With only those that all adds had, one table without the column would bring the bug back. They also tell two outages with one start apart. An earlier release's dataset learns them from its next new file.

**Tests.** `tests/cli/test_said_and_stored.py`.

**Cost.** The names, in the dataset's record.
