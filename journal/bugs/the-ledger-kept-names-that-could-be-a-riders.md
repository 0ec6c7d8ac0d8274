# The ledger kept names that could be a rider's

Status: fixed.
Cases: K31

**Found by** a model's reading of 94699a4e.

**Cause.** A counter of up to five digits, and a date under any column's name, passed for plain: `file-12345.csv`, `born=2001-05-17`.

**Fix.** A counter stays only below 1,000, and a date only under a name such as `date` or `dt`. Deleting the list would make every job of files write a file to two machines first, also the tiny ones that need no write today. `file-123.csv` was [mended later](erased-riders-leave-traces.md).

**Test.** `tests/cluster/test_bare_paths.py`, which had asserted that `on=2025-03-04` stays.
