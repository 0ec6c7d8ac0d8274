# A job failed as bad input when only its own share of the machines lacked a file

Status: fixed.
Cases: none yet; `share_loses_sight.py` and `new_machines_fail_a_queued_job.py` of the testing of the core under faults

**Found by** independent testing of the core under faults (model-run).

**How it showed.** Four of nine machines lost a mount after the listing, or joined without it while the job was queued. The job got just those, and failed with `the file has vanished`.

**Cause.** A shared file that none of the view's machines could see was taken to be gone, but the view of a small job is only its share.

**Fix.** The file counts as gone only when the view has every usable machine. Until then the job stalls on its share, and so tries again on all.

**With it.** One machine without the mount made the list name every other machine for every file (design-1), and made the job wait for absent ones. If most machines see one stored folder and the rest see nothing,
the input now counts as shared, and the rest are passed over as if they had lost the mount.

**Tests.** `a_small_job_tries_all_nodes_when_its_own_lose_the_mount` and `a_folder_that_most_machines_share_does_without_the_rest` in `tests/simulation/test_machine_faults.py`.

**Cost.** A small job whose file really is gone takes one more epoch to fail. Which machines lack the mount is not stored, so a rebuild or a new leader learns it again, in one epoch.
