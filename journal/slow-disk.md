# A slow disk deposed the leader

## The problem

The full-size target assumes a disk of 300 MB/s. Our figure of 71 s came from a disk that wrote 0.6 GB/s, and we took the margin to 300 s
as enough. That was wrong. With reads and writes throttled by a cgroup, and three seeds of each commit:

| Commit | Seconds | Written | False failures a run |
|---|---|---|---|
| `first-complete` | 244, 247, 203 | 29 GB | 2 to 4 |
| `18ede39` | None finished in 400 | 60 to 64 GB | |
| `7d0ce1d`, with the fix | 111, 105, 108 | 11.4 to 11.9 GB | 0 |

The first two ran alternately, and the last at another time. The code had become faster on the fast disk, and had stopped working on the slow one.
The bytes written were the clue: a job that is only slow does not write several times its result.

## The cause

A tenth of the tensor, on 32 nodes at 60 MB/s, showed the same fault: the job went back to version 1 every 23 s, for ever.

Each node synced its files every 32 MB, so that the ledger's fsync would not wait long behind them. That is right for one node on a disk.
But 32 nodes queue up to 1 GB, which is over 3 s at 300 MB/s, and the SQLite ledger is on the same disk. The leader's renewals came late, and it was replaced.
Each new leader aborted the save in progress and began another, which delayed its own renewals in turn.

## The fix

Commit `7894102` has two parts.

- **The nodes of a host share one allowance** of 16 MB unsynced, with at least 256 KB each. With 32 nodes writing a file each, that is 0.05 s of the disk.
- **A leader that can be reached gets more time while the ledger is slow**: four times the slowest answer of the last two minutes. Replacing a
  leader does not help when the ledger is slow for everyone, and other programs can make it so. A leader that is gone or silent gets no extra time.

The small case then took 25.5 s. The two parts were not timed apart at full size, so their shares are not known. A simulator scenario with a ledger that takes
3 s to answer guards the second, and a test of the sizes synced guards the first.

## What it costs

Each of 32 nodes now syncs 64 times as often. On the unthrottled disk the last save took 3.8 s (3.6–4.5), against 3.5 s before. That disk was
faster this time, at 1.8 GB/s, so a small cost could be hidden. A disk with slow syncs, such as a spinning one, was not measured.

For two minutes after a slow answer, a leader that answers calls but has lost the ledger is replaced later than before.

## What is left

The slow disk adds 42 s to the job: 19 s to the last save, 16 s to reading and 5 s to the export. Reading is within 12% of the disk's limit.
The disk is busy for 70 of the 108 s, by its byte counts, so further gains there need fewer bytes. docs/performance.md at 56597c8 has each phase.
