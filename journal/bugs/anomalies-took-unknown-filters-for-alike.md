# `anomalies` took filters that it could not try for alike

Status: fixed.
Cases: none

**Found by** independent testing of the fixes to figures and fits (model-run).

**How it showed.** A stripped fit of `op=rail` against `--where op=bus` listed every day, with no note. Nor was a later dataset's filter refused once the earlier input was gone.

**Cause.** Lists of equal size passed as equal. A dataset's filter was tried by reading without it, which changes nothing.

**Fix.** Both are refused until `--read-alike`.

**Cost.** The right filter beside a stripped result needs that word too.

**Left.** [Some readings still pass](readings-that-still-pass-as-alike.md).

**Test.** `tests/cli/test_read_alike.py`.
