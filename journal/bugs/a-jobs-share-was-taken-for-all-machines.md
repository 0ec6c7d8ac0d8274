# A job failed as bad input when only its own share of the machines lacked a file

Status: fixed.
Cases: none yet; `share_loses_sight.py` and `new_machines_fail_a_queued_job.py` of the testing of the core under faults

**Found by** independent testing of the core under faults (model-run).

**How it showed.** Four of nine machines lost a mount after the listing, or joined without it while the job was queued. The job got just those, and failed with `the file has vanished`.

**Cause.** A shared file that none of the view's machines could see was taken to be gone, but the view of a small job is only its share.

**Fix.** The file counts as gone only when the view has every usable machine. Until then the job stalls on its share, and so tries again on all.

**With it.** One machine without the mount made the list name every other machine for every file (design-1), and made the job wait for absent ones. If most machines see one stored folder and the rest see nothing,
the input now counts as shared, and the rest are passed over as if they had lost the mount.

**Tests.** `a_small_job_tries_all_nodes_when_its_own_lose_the_mount` and `a_folder_that_one_machine_lacks_waits_for_the_absent...` in `tests/simulation/test_machine_faults.py`.

**Cost.** A small job whose file really is gone takes one more epoch to fail. Which machines lack the mount is not stored, so a rebuild or a new leader learns it again, in one epoch.

**Half of "with it" was undone.** A second independent test (model-run) had two machines on one folder, a third with no files, and a stopped one with half of the week on its own disk. The job converged on 38,318 of 76,635 nonzeros,
where the last release waited. A machine without the folder is the proof that not all share it, and the census threw that proof away before it judged. A dead disk was passed over in the same way.
The list stays short and the bare machine still reads nothing, but a machine that is silent or cannot tell is waited for again, unless its error is on a file that the others list.
The simulator's test required the wrong behaviour, and now requires the wait. `tests/simulation/test_census.py` has the decisions.
