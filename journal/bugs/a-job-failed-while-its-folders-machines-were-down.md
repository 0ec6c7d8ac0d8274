# A job failed as bad input while the machines that mount its folder were down

Status: fixed.
Cases: none; `holders_of_the_mount_restart` and `safe_to_stop_with_the_only_mounts`, of the last test of running jobs

**Found by** independent testing of running jobs under faults (model-run). `b34adea` waited.

**How it showed.** Three of five machines had the shared folder, and went down during the load. Within a second the job failed with `the file has vanished`. If the three were drained instead, it stalled, while the drain waited for it. Under a queued job they were called safe to stop.

**Cause.** [An earlier fix](a-jobs-share-was-taken-for-all-machines.md) records such files as being on all machines, to keep the list short. Three places then took any usable machine for as good as another: a file that none of them
saw was gone, only workers could read it, and no drain had to wait for it.

**Fix.** If the machines at hand see none of the input, it counts as gone only once every machine of the roster has been asked. If they see the rest of it, the file is gone, as before. A drained machine reads a shared file
that no worker sees. The list names once the machines that lacked the folder, so the others are not safe to stop before a queued job has read it. All three forms now converge.

**Tests.** `tests/simulation/test_partly_shared.py`.

**Cost.** A job whose whole input is deleted while some machine is down stalls until that is back or forgotten, and only then fails.
