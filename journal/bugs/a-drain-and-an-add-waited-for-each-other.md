# A drain and an add of two shared folders waited for each other

Status: fixed.
Cases: none

**Found by** independent testing of drains (model-run). A queued add named two shared folders, and only one machine had the second mounted. That machine was drained. The drain kept it for the add, and the add stalled on a file of the first folder, which every machine could read. `e85b66e` hangs too.

**Cause.** A machine that lacks one of a job's mounts reads none of its shared files. The job turned to drained machines only for a file that the others lacked, so the first folder had no reader.

**Fix.** It turns to them for any shared file that lost its other readers in either way (`listing/readers.py`).

**Cost.** The drained machine reads all of such a job's input.

**Test.** `test_a_drained_machine_reads_both_folders_if_the_others_have_lost_one` in `tests/simulation/test_drains.py`. It tests the choice of readers alone, since the simulator has one folder.
