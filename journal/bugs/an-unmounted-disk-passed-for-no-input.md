# A disk that was not mounted passed for a machine without input

Status: fixed.
Cases: none; the README had it as having no fix

**Found by** reading the census against the known issues (model-run).

**How it showed.** Four machines each had 300 rows on a disk of their own, in separate mount namespaces. One was started again without its disk. The next job converged on 900 rows. It now stalls with
`its disk is not mounted`, and converges on 1,200 once the disk is back.

**Cause.** An empty mount point looks like an empty folder, and that was taken to prove that no fix exists. It does for a listing, but a machine knows more than its listing.

**Fix.** Each node keeps the mount points that it has seen in the data folders, in its own folder, and also reads `/etc/fstab`. If one on the way to a pattern is now a plain folder with no file in it, the listing says so.
The job waits, unless the other machines see one shared folder there, so a lost network mount still holds nobody up. A disk that goes after the listing stalls the job, where it failed it. Removing the empty folder ends the wait.

| Other evidence | Why not |
|---|---|
| The machine held input for earlier jobs | Next week's files may rightly lie elsewhere, and old ones get deleted |
| All its peers hold files of their own | So it is whenever there are more machines than files |
| The mounts in the roster | The entry is replaced by the very restart that loses the disk |

**The first fix guessed where a pattern leads**, from its fixed part. Independent testing (model-run) broke that both ways: a disk behind a link in the folder was overlooked, and 600 of 900 rows were fitted, while an old
backup disk stalled `taps-*.parquet` beside it. Now, if a machine has an empty mount point, the search is run once more and followed (`reach.py`), to see whether it looks in there.

**It also looked only after the listing.** Independent testing of the core under faults (model-run) mounted a rebooted machine's second disk while the first was being listed. By the time of the check nothing was missing,
and the job converged on three quarters of its rows. That moment is no coincidence: a job lists as soon as the node joins, which is when late mounts land. A disk now counts as missing if it was so before or after the listing.

**And the node hid the missing disk itself.** With one data disk a machine, `--data-dir` lies beside the input. Started without that disk, `node` wrote its lock and log into the bare mount point, which was then no longer empty. The same tester
saw a job converge on two thirds of its rows, although `fstab` named the disk. The machine's own `lock`, `etcd/` and `nodes/` are now passed over. Since that folder cannot be removed, the advice is now to put any file in it.

**A link into the missing disk failed the job.** The same tester made the data folder a link to a disk that came 15 s late. The broken link was reported as bad input before anyone asked about mounts. A path that cannot be
read and leads under a missing disk is now that disk's fault, so the job waits.

**A missing own disk passed for the way to a shared folder.** That tester's random faults met this unaimed, at their first power cut: with input both shared and on own disks, one machine lacked the server and another its own disk. The
folder was judged shared from some machines, and the missing disk excused by the files of others. Only the sharers' files excuse it now, and a machine names all its missing disks, where an excused one had hidden the rest.

**Only the node that had listed remembered a late mount,** so another node of its machine left the disk out. The nodes of a machine now read each other's notes, and the first one notes a mount [as it comes](a-late-mount-was-not-known-once-its-machine-died.md).

**Later holes** are in [an entry of their own](a-missing-mount-was-excused-whatever-it-had-been.md).

**What no fix covers.** A disk that the machine has never had and `fstab` does not name; and a mount point that holds files of its own, which is what moving the data there also leaves.
A local cluster does not look, since its user sees the same folder.

**Tests.** `tests/cluster/test_mount_points.py`, and `a_disk_that_is_not_mounted_is_waited_for...` in `tests/simulation/test_census.py`.

**Cost.** A disk that is taken out for good stalls jobs on a folder above it until its mount point is removed or holds a file.

**For the input, this fix and its tests have been replaced** by [declared folders](../declared-folders.md).
