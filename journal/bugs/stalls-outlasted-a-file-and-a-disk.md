# A stall outlasted the return of a dataset's file, and the emptying of one disk

Status: fixed.
Cases: review-15

Found by the design review and by independent testing of the core (both model-run). Both stalls are promised to clear within 5 s, and took 35 and 38.

**Cause.** A stalled job watched only its own files, and only the room on the two best disks. A dataset's files are not the job's, and a spill needs its own node's disk. So only the retry of up to 60 s ended these stalls.

**Fix.** The job also watches every file that it found without a holder, and each node's room. A try that finds more room no longer shows the old stall.

**Tests.** `tests/simulation/test_dataset_stalls.py`, and `test_a_job_that_needs_a_full_disk_goes_on_within_5_s_of_its_emptying` in `test_placing.py`.

**Cost.** One or two more listings every 4.5 s during such a stall.
