# Freed memory was kept until a job spilled

Status: fixed.

Found while measuring [long keys](memory-is-still-exceeded.md). Three fits of 10 million taps with text keys peaked at 624, 649 and 635 MB of 600.

**Cause.** A node gave freed pages back only once a job had spilled, and noticed that up to a second later. A load can reach its peak before then.

**Fix.** A node looks twice a second for any job, and then trims above the same share of its memory as before. The fits took 480, 565 and 548 MB, in one run each, at rank 1 where the first were at rank 2. All six peaks were in the loading. The cost in time was not measured.

There is no test, since the peak depends on timing.

Two other overruns in [the records](../bounded-memory.md) did not show afterwards, in one run each, and nor did an erasure's:

| Case | Given, MB | Peak |
|---|---|---|
| 13 million taps as `csv.gz`, which had taken 506. The file was made anew, so it is not known whether this fix mended it. | 470 | 409 |
| `gaussian` at rank 16 on a million cards, with one of three nodes killed in training. Its momentum is in pages, and the next epoch shares them. | About 620 a node | 420 and 508 |
| An erasure from 8 million rows with long keys, beside a fit of them at rank 32. It still reserves nothing. It reads and writes about a tenth of a node's memory each at a time. | 1,100 | 846 |
