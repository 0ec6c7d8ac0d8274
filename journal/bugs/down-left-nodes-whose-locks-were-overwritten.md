# `cluster down` left the nodes running after a backup was copied into their folder

Status: fixed.
Cases: none

**Found by** trying the manual's forbidden restore, after an independent tester's find (model-run).

**Cause.** `down` read each node's process id from its lock file. `cp -a` overwrote the ids with old ones, so `down` blamed another container. `cp --remove-destination` replaced the files,
so `down` saw no nodes and succeeded, and `up` would have started a second node in each folder. The backup's `cluster.json` could also name fewer nodes than ran.

**Fix.** On Linux, `down` asks `/proc` who has one of the folder's lock files open for reading and writing, also a removed one (`lock_holders.py`). `up` ends the nodes whose lock file is gone.
A process counts only if the folder's path leads to the same folder in its container. `/proc/locks` was not used: it can skip lines while locks come and go, and names no path.

**Test.** `tests/cluster/test_stopping.py`: both kinds of copy, `up`, and that a copy's nodes and a reader of a lock are left alone.

**Cost.** `up` and `down` look at the first 256 open files of each process. Copying over a running ledger can still damage it, so the manual still says never to.

**A regression.** The first form compared paths as text, so `down` through a bind mount of the folder failed, as an independent tester (model-run) found. It now compares the folders' devices and inodes. Test: `...through_a_bind_mount...`.

**A second one.** That comparison touched the folder of every open file named `lock`, so a stranger's on a dead mount hung `up` and `down`, as independent testing of the operator's tools (model-run) found.
A folder is now touched only if the process's mount table puts it on a device on the way to ours. The open file's own mount would not do, since the dead one may lie over it. Test: `a_strangers_lock_on_another_mount_is_not_touched`.
