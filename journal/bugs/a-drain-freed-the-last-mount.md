# A drain freed the last machine that had a queued job's shared folder

Status: fixed.
Cases: none

**Found by** reading the fixes to drains (model-run), and repeated in the simulator. Only one machine had a shared folder mounted, and an add of its files was queued. That machine was called safe to stop.

**Cause.** For a job that had yet to list its input, the leader took a folder that is declared as shared to be on the other machines.

**Fix.** It asks the drained machines which shared folders such a job's paths lead to, and then two that stay, and then the rest (`listing/last_mounts.py`). A machine that alone shows one is kept. The question is repeated every 30 s.

**Cost.** Beside such a job, a drain waits for those answers, or up to 30 s if mounts hang. The question lists only one file, so a further mount below the job's folder may not be reached.

**Test.** `test_a_queued_add_keeps_the_last_machine_that_has_its_shared_folder` in `tests/simulation/test_drains.py`. It was not tried on real machines.
