# Nearly full disks refused a job, and small disks accepted one that could never end

Status: open in part.
Cases: storage-18, storage-6

**Found by** the fault tests (the first), and independent testing of saved state (model-run).

**How it showed.** With 40 kB left by another program, a job failed as "too large": it "needs about 0.0 GB". With 24.6 MB on empty disks and versions of 12.8 MB, a job filled them and stalled for good.

**Cause.** One comparison answered two questions, from the free bytes and one version's size. But a job keeps its two latest versions and its best while it writes a fourth, beside its blocks.

**Fix.** The need is four versions, each earlier rank's last, and the blocks at half their size in memory. A job is refused if that exceeds the disks' size, and waits if it exceeds what is free.
The second roomiest machine counts, since a file needs two and copies go round the rest. Disks with nothing at all left are still left to refuse the first file, whose error is the more exact one.

**Tests.** `a_job_waits_for_room...` and `a_job_is_refused_unless_the_disks_hold_all...` in `tests/simulation/test_machine_faults.py`. The earlier
`a_job_that_no_disk_has_room_for_is_refused_with_the_estimate` required the first bug, a failure with one byte free. Its disks now also have a size of one byte.

**Cost.** The estimate counts on no compression. Sparse Poisson factors compress, so a job that would just have fitted is refused or waits: the tester saw one end with 1.5 versions' room.

**That cost was understated.** A second independent test (model-run) had a default fit of `generate`'s data, at rank 32, refused on 41 MB as needing 47. It stores 7.9 MB of blocks, and 0.8 MB for a version of 7.7 MB.
Poisson versions now count half. A quarter would suit that job, but small ranks have fewer zeros, and a job that is accepted wrongly stalls for good. The estimate is still about three times that job's peak,
so disks between the two refuse a job that the last release finished. Test: the case of four versions in `a_job_is_refused_unless_the_disks_hold_all...`.

The remaining overestimate is `tests/cluster/test_disk_estimate.py`, which is expected to fail. Its job, on one host, is refused on 9 MB as needing 11. It was seen to use 2.8 MB, and four versions like its last would still fit.
A fix needs the size of a version as it is stored, which is known only once the first has been written.
