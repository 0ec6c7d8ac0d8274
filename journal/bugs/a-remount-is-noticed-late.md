# A hung share that is mounted anew keeps a job stalled for minutes

Status: fixed.
Cases: none

**Found by** the last recorded check (model-run). Nothing is lost or wrong.

**How it showed.** A share hung for 45 s, and was mended with `umount -l` and a new mount. The job went on 106 s later, and with b34adea 122 s later. The manual promises a minute.
Where the old mount itself comes back, [it takes 5 to 7 s](a-mended-listing-was-noticed-late.md).

**Cause.** The old read never returns. Since each new try may cost a thread for good, the node refuses without looking for 120 s, or for half of the hang's age.

**Why it is open.** No fix was built. A change of the mount table could allow one new try at once.

**Test.** `test_a_hung_share_that_is_mounted_anew_ends_the_stall_within_a_minute` in `tests/simulation/test_hung_reads.py` is expected to fail.

**Fixed later.** When a mount point shows another mount than before, reads that began earlier no longer bar a new try (`protocol/listing/reads.py`). Mounts that only come or go, as containers' do, do not count, since each try can cost a thread.
That test now passes. On real processes, a job whose FUSE mount had hung for 48 s converged 1 s after `umount -l` uncovered a sound one (one run).
