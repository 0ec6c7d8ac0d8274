# Nearly full disks refused a job, and small disks accepted one that could never end

Status: fixed.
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

**No constant is right.** The share of its size that a last version took on disk, on a local cluster:

| Tensor | Rank | Share |
|---|---|---|
| 50,000 rows with 3 random entries each | 32 | 0.07 |
| `generate`, 20,000 riders | 32, 8, 2 | 0.28, 0.61, 0.84 |
| 20,000 rows with 75 random entries each | 32 | 0.79 |

So half was also too little, and such a job could still stall for good. A new Poisson job is now judged by a low guess: half, but at most five numbers a row and one an entry. Blocks count only once they are built, since
the survey took every row for an entry. When the disks refuse a version, the job is judged again by the stored size of its latest, and fails if even empty disks would not hold four. Without a latest, one whole version must fit.
Judging at the first save would fail jobs that end before they have four versions.

**Tests.** `tests/cluster/test_disk_estimate.py`, and `a_job_whose_versions_turn_out_too_large_for_the_disks_fails` in the simulator.

**Cost.** A Poisson job between the guess and its need fills the disks before it fails, and keeps its versions until `delete`. The guess can still be above the need, where rows have fewer than five components and many entries.
