# A new share that hung was called empty

Status: fixed.
Cases: none

**Found by** seed 375 of the simulator, before any release had the code. Nothing was lost or wrong.

**How it showed.** A cluster's first job failed with "no table file is there, on any machine". One machine lacked the mount, and the listings of the other three hung.

**Cause.** A folder that no machine has ever shown is taken for a mistyped name, so that a typo does not wait for ever. That rule looked only at the machines that had listed the folder, and not at those that had said why they could not.

**Fix.** The job waits while any machine reports a fault of a disk or a mount. An absent machine still does not hold up the refusal.

**Test.** `test_a_new_share_that_hangs_wherever_it_is_mounted_is_waited_for` in `tests/simulation/test_declared_folders.py`.
