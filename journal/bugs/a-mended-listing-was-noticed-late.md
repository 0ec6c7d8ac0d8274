# A job stayed stalled for 40 s after a hung listing was mended

Status: fixed.
Cases: none

**Found by** simulator seed 1073014104, the one failure among 20,000 fresh seeds.

**How it showed.** The job had not ended 180 s after the faults stopped. It still said that it waited for two machines, although one of them had been sound for over half a minute.

**Cause.** The shared input hung on two of three machines, on one of them for good. With one listing alone, nothing shows that a folder is shared, so the job stalled, and tried again ever more rarely.
Its next try came 40 s after the last, and then waited 60 s for the machine that still hung, whose patience an earlier hang had doubled. Each wait was by design, and their sum was too long.

| Option | |
|---|---|
| Stop waiting for a machine once the others show a shared folder | Passes over machines that are only slower, with a false message |
| Keep the patience at 30 s for listings | A slow mount then never lists |
| **Watch the hung machines** | Chosen. Every 5 s up to eight of them are asked for the listing. A node refuses at once while its read hangs, so this starts few new reads. |

**Cost.** Up to eight requests in 5 s for each job that is stalled so.

**Tests.** `test_a_listing_that_no_longer_hangs_ends_the_stall_at_once` in `tests/simulation/test_hung_reads.py`, which failed for two of its three lengths before. The seed is in `test_known_seeds.py`.
