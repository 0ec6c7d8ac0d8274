# A dataset outgrew its ledger value

Status: fixed.
Cases: scale-2a, scale-2b

Found by the design review, and shown by independent testing at the users' size (both model-run). At 163,840 files a fit was refused with "give fewer, larger files", though the user had given 16. At 286,720 an add did its work three times, and failed as an internal error.

**Cause.** A dataset had a file for each node and week, one value names them all, and only the commit looked at its size.

**Fix.** [Files follow the rows](../few-files.md), which has the options, the costs and what is left. The remaining limit is stated, and an add beyond it is refused before it reads. A value that is too large names its true cause, and is not tried again.

**Tests.** `tests/simulation/test_a_year_at_full_size.py` and `tests/tensor/test_few_files.py`.
The cases stand in for many nodes by many sparse weeks, so they exercise the rule for such weeks, and not the cap of 256 ranges. The numbers of files that they print are no longer true.
