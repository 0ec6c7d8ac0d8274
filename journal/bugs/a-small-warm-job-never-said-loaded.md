# A small warm-started job never said `loaded`

Status: fixed.
Cases: history-11

**Found by** the independent check of clients' histories (model-run).

**Cause.** A warm start is uploaded before the job has its share of the nodes. `loaded` waits for that file's copies too, but looked for them only within the share, found none, and tried again for ever.

**Fix.** It also asks the file's recorded holders, and copies from them into the share.

**Test.** `a_small_job_says_loaded_although_its_warm_start_went_to_other_machines` in `tests/simulation/test_machine_faults.py`.
