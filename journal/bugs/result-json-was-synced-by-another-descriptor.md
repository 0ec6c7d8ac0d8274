# `result.json` was synced by a descriptor that need not see the write's error

Status: fixed.
Cases: none; from the project's records

The project's own review of its assumptions had left it. `result.json`, `previous/`, the copies of `strip`, an assignment's parts and reports were written and closed, and then opened again to be synced.
Linux reports a failed write-back to a descriptor that is opened later only while the inode stays cached and nobody has seen the error. So a damaged result could replace a sound one.

**Fix.** `results/synced.py` writes and syncs through one descriptor, and all of those use it. The later pass still syncs the folders.

**Test.** `test_a_write_error_that_only_the_writers_descriptor_sees_fails_the_copy` plays the kernel. It was not shown on a failing disk. The cost is one more `fsync` for each such file.
