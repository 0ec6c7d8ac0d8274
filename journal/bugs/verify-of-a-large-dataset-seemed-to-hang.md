# `verify` of a large dataset seemed to hang

Status: fixed.
Cases: cluster 7

**Found** [on 64 machines](../a-year-on-64-machines.md). After 50 s it still said "reading the factors", with little processor time used, and was stopped.

**Cause, by reading.** A Poisson fit of a dataset is verified in other processes, so the command's own uses little time. Each got its whole share in one call, so the first step stayed on show until nearly the end.

**Fix.** The step is named as it begins, and the shares are worked on in rounds of 50 million rows a process. The run on 64 machines was not repeated, so a real hang there is not ruled out.

**Test.** `tests/cli/test_verify_progress.py`.

**Cost.** Each further round connects again, and waits for its slowest process. That was not measured.
