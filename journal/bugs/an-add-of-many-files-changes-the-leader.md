# An add of tens of thousands of files can change the leader

Status: open.
Cases: none

**Found** in the project's own [run of a year](../a-year-on-64-machines.md), and now repeated on one host. Eight machines of four nodes on three cores added 23,296 files of 100 rows.
With no fault, the leader stood still for 2.4, 5.2 and 6.0 s and was replaced twice.

**Cause.** The leader goes through all input files on its loop several times. The longest such step merges their schemas, and takes about 550 lines a file. The others were not traced.

**What was tried.** `experiments/schemas_merged_in_a_thread.patch` moves that step to a thread. The test then passes, and the add ended with all its rows after 79 s.
But the leader still stood still for 2.2 and 4.0 s, and was replaced once. Four stories of the simulator also failed, probably since the patch shifts their timing. It was not kept.

**Test.** The expected failure in `tests/simulation/test_many_input_files.py`.
