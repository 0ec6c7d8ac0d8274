# Hosts that were replaced "one at a time", as the manual said, lost converged jobs

Status: fixed. Cases: a later find.

Found by independent testing of the operator's tools (model-run). Each of three machines got an empty directory in turn, as soon as the last one was `up` and its member served. 10 of 60 jobs were left with files on no machine.

**Cause.** The manual named nothing to wait for, and the repair takes longer than those signs.

**Fix.** The steps now drain each machine first, and wait for `safe to stop`, which is worked out from the present records. An operator who wipes a disk without asking cannot be stopped by the program.

**Test.** `tests/cluster/test_replacing.py` follows the steps. The tester's script was run with those steps added.

**Cost.** The wait for each repair.
