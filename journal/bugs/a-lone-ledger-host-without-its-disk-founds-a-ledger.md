# Ledger hosts whose disks were not mounted founded a new ledger

Status: fixed. [Disk ids](../disk-ids.md) have replaced the fix below, and end what it left.
Cases: none

**Found by** independent testing of the operator's tools (model-run), as a lead from reading the code.

**How it showed.** With an empty folder for a data directory, the cluster seemed to have no jobs. When the disk was back, so were those jobs, and the ones submitted meanwhile were gone.
It took a lone host, or all three without their disks.

**Cause.** An empty folder is also how a cluster begins, and all that the host knew was on the missing disk.

**Fix.** Before it makes any file, a ledger host asks whether `etcd/` would lie under a mount point that lacks its disk, as nodes do for input (`bare_folder.py`). It knows those from `/etc/fstab`, and from
a note beside the cluster file, written only if the two are on different mounts. Such a host is not blank, so nothing is founded. `status` names the mount point, and the machine starts over when it is mounted.
The finding is stored in the bare folder, because at the next start that is no longer empty.

**Not taken.** Waiting for the disk before starting at all: one host of three would then keep the ledger from starting. It answers the others, but [does not join them](logs-under-bare-mount-points-won-a-plain-resume.md).
A mark that says "founded": it would end the documented fresh start by emptying the data directories. The note holds the mount point instead, so an emptied disk still begins anew.

**The first fix was short,** as an independent tester (model-run) showed with real mounts.

- The machine started over only for a mount point that it had missed. At a third late boot, or with a stray file in the bare folder, it had missed none, so the disk was mounted over a running etcd. That went on voting from hidden files,
  while the host noted its new life, by path, beside the disk's old log. No witness then accused that log, and a plain `resume` lost a converged job. Now any change of the mounts that hold `etcd/` makes the machine start over, and nothing is noted after one.
- The finding reached the member only through a file, so it was lost where the bare folder cannot be written. The member now asks too.
- The remedy for a disk that is gone was to remove the folder, which systemd makes again. It is now to put a file named `no-disk` in it.

**A stray file passed for the disk,** since any file was that remedy. For a ledger host only `no-disk` is now, or a member that has already begun in the bare folder.
The message no longer says to empty the mount point, which may hold other files.

**What is left.** A disk that is not in `/etc/fstab`, where the cluster file's folder is read-only too, or a data directory that was moved away. The host then has no byte that differs from a first start,
so the only fix is that no ledger is ever founded without a command. That would break the documented setup, and was not built.

**Test.** `tests/cluster/test_unmounted_ledger.py`. `a_host_starts_over_for_a_disk_that_it_did_not_miss` now names its file `no-disk`, or the host would miss the disk. The rest is an expected failure, which waits for the log line that either outcome writes.

**Cost.** A first start under a bare mount point of `/etc/fstab` waits until it is mounted or given up, or its line removed.
