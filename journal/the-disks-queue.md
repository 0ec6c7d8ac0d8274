# The disk's queue

**The problem.** On one machine, [five of six refreshes lost 1.5 to 4.3 s](where-the-time-goes.md#one-machine), mostly in the build or the save. We suspected small syncs behind unsynced copies, and the file system's journal.

**The decision.** A job's files go before a dataset's, and an export on a node's own disk keeps to [the allowance of unsynced bytes](slow-disk.md). Every file is synced as before. That takes 1.4 s from a slow build and 0.7 from its refresh. **The rest remains,** since the disk is then busy until the end.

## The cause

`experiments/disk_waits/by_phase.py` logged every slow call, and what the disk did in each phase. Runs are of 2.2 billion taps on 32 vCPUs of an EPYC, unless stated. Nine refreshes at `db07b823` showed four things.

| Seen | Cost, s | Measurement |
|---|---|---|
| **The disk falls from 1.4 GB/s to 0.45.** | 1.9 to 2.3 of the build, in two of nine | A refresh writes 5.1 GB: 3.0 for the week's two copies, 0.6 of labels, 0.9 for the version and 0.66 for the export. A node's labels take about 18 syncs in a row, and each then waits 0.09 s behind the week's 64 writers. |
| The export is synced all at once. | 1.6 of the save, once | Every sync on the machine stood still for 1.4 s, and the ledger's for 0.9. |
| Files are deleted as the job ends. | 0.3 to 0.5 of the export's syncs, twice | The file system is mounted with `discard`. We did not find out which files they were. The dropped week's 3.4 GB usually go during training, for nothing. |
| The opening takes twice as long. | 2.2, once | Half the cores were in the system, and no call on a file was slow. We still suspect fresh memory from the host. |

A limit of 450 MB/s on writes, by a cgroup, gave the same phases as the first row. In later runs the slow state came in every refresh that followed another on the same cluster, for a part of it or for all, and in none of the first. So the disk probably has a budget for bursts, which the benchmark also spends on making the raw week.

## Options

| Option | Numbers | |
|---|---|---|
| **A dataset's file pauses while a job's is written,** by a lock on the nodes' common folder | At 450 MB/s, in turns: the build 2.50, 2.57, 2.54 → 1.10, 1.23, 1.13 s; the refresh 17.7, 16.8, 16.7 → 15.9, 16.2, 16.4. Without the limit: 12.4, 11.5, 12.9 → 12.0, 11.8, 11.7, which is within the spread. | Built. A file gives way for at most its size at 25 MB/s, so a paused node holds up no add for long. |
| **The export is synced in steps** | With four weeks, and the disk slow in the save: the longest sync 1.35 s (one run) → 0.41 and 0.39 at most. With the disk quick, from the save's start to the end: 1.17, 1.21, 1.20 → 1.29, 1.24, 1.25 s. | Built, for the ledger's sake. It gains no time. Other file systems get one sync, since each may send the whole file again. |
| Train before the labels are saved | At most the remaining 0.8 s of the build, and nothing while the disk binds to the end | Not built. The layout in the ledger names those files. |
| Larger steps for a job's files | Four times the bytes before the ledger's sync | Not built |

## Wrong guesses

- The file system has no journal, and the week's copies are synced every 512 kB. They hold up others by their number.
- We took the build's gain for the refresh's. But the week must be on disk before the version is confirmed, so half of it came back in the save.

## What stands in the way

At 450 MB/s, 5.1 GB take 11.3 s, and the first byte is ready after 2.5. Those refreshes wrote without a pause from then until 15.3 s. Only fewer bytes help there. Up to 0.3 GB are further copies that a save makes to get round a slow disk, which on one host is the same disk.

With a quick disk a refresh takes 11.7 to 12.0 s: 0.9 before the job, 3.1 for the add, 2.4 to open and build, 0.5 for the warm check, 3.7 to train, and 1.3 to save and export.

## `verify` and `assign` on the same machine

A week has 272 million taps.

| Change | Before | After |
|---|---|---|
| **A node's buckets have 65,000 rows of few labels,** and its factor is copied once less. Each bucket had held a sixteenth of every label's rows. A giant's bucket is spread only when it is summed. | `verify` 5.06, 5.43, 5.21 s | 4.66, 4.39, 4.00 |
| `assign` measures no predictive fit, which nobody read | 4.29, 4.08, 4.16 s | 4.14, 6.05, 4.23: no gain |

On a busy Xeon, four nodes verified 42 million taps in 8.8 to 9.7 processor seconds. Smaller arrays alone took 7.0 and 8.9, smaller buckets too 9.2 and 8.9, and those without the spread 6.9 and 6.1. Batches of a quarter the rows gained nothing more, nor did other sizes of the factor's tiles.

Both miss their 3 s. `verify` spends 1.0 s in the command before a node begins, and 2.9 to 3.4 on the nodes. `assign` spends 0.75 s before its job, 0.8 to load, 1.4 to divide and save, and 1.2 on an export that the command reads back and writes again.

The cold search was left alone. It runs [two generations where an earlier one could end after one](a-search-at-half-the-cost.md#whole-commands), and [every early end that we tried](a-search-that-comes-to-rest.md) lost over 0.3% on some input.
