# Equal copies were taken for a shared folder, so an absent machine's files were left out

Status: fixed.
Cases: none; the project's records had it as known and left

**Found by** the simulator's author (model-run). It was reproduced on real machines by the test below.

**How it showed.** Monday's file was copied with its times to all three machines, as `rsync -a` does, and the third also had Tuesday's. With the third down, the job converged on Monday.

**Cause.** A job need not wait for an absent machine if the folder is shared, and "shared" meant that those which answer list the same names, sizes, times and fingerprints.

**Fix.** Each listing says where its files lie (`tensor/input/whereabouts.py`). The machines must agree on the inodes' change times, which no copy can set, and at most one computer may see the files on
a disk of its own: the server, or the host of all the containers. Files that are named one by one, and objects, need no such proof, since no machine can have more of them.

| Evidence considered | Why not alone |
|---|---|
| Inode numbers | FUSE and SMB mounts make up their own on each machine, and fresh disks hand out the same ones |
| Change times | Cloned disks have the same, and so may two copies made within one tick |
| The file system's type | Each machine can mount an export of its own |
| A marker file | Input folders are often read-only |

**Tests.** `copies_with_equal_times_are_not_taken_for_a_shared_folder` and `a_shared_folder_and_an_upload_do_without_a_machine` in `tests/cli/test_which_files.py`;
`tests/tensor/test_whereabouts.py`. No real NFS server was tried.

**Cost.** One more `stat` a file in a listing. A folder that is mirrored to every machine now waits for an absent one; naming the files, or `cluster forget`, avoids that.

**One disk seen twice.** A second independent test (model-run) ran two `node` commands on one computer. Their equal answers were taken for a shared folder, and a stopped computer's half of the week was left out, as in the last release.

| Option | Why not |
|---|---|
| Share nothing that lies on a computer's own disk | Containers with one volume, and every trial cluster on one computer, would wait for each absent machine |
| Compare host names or addresses | Clones have one name, and containers have their own of both |
| Compare boot ids alone | Containers of one computer can have different volumes at one path |
| **Each node leaves, when it joins, a hash of its computer's boot and of each own disk in the data folders** | Chosen |

If all answers come from one computer's disk, a machine without an answer is done without only if it had the same disks wherever the input's patterns lead (`Member.disks`).
Test: `test_one_computers_disk_is_shared_only_with_machines_that_have_it` in `tests/simulation/test_census.py`.
The cost: a machine that has been away since before the computer's last boot, or since before the upgrade, is waited for. So is a network client, while only its server's machines answer.
A volume that is mounted for one container of the same computer after its node has started is not seen.

**For the input, this fix and its tests have been replaced** by [declared folders](../declared-folders.md).
