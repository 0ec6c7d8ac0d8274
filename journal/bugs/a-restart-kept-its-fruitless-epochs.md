# A restarted job was held to all of its earlier epochs

Status: fixed.
Cases: none; a lead from reading the queue

**Found by** independent testing of stuck jobs (model-run), as a lead.

**Cause.** Fruitless epochs are counted from the latest version, which `restart` gives up. So every epoch of the earlier run counted, even those that had saved versions. A job restarted after ten rested for 5 s at its first failure and let others pass.

**Fix.** `restart` begins the count anew.

**Test.** `tests/simulation/test_restarting_jobs.py`.
