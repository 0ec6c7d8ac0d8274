# A job's long list stopped a ledger on thin links

Status: fixed.
Cases: none

**Found by** independent testing of the ledger's waits (model-run). With 1 or 2 Mbit/s between the ledger hosts, a `--leave-out` of 19,000 labels stopped all commits for 15 to 55 s, and `submit` could fail. It passed at 4 Mbit/s. `e85b66e` stalls too. A long erasure did the same.

**Cause.** The list was one entry of etcd's log, behind which all others wait. A writer that has no answer after 0.4 s asks the next member too, and each repeat is another such entry.

**Fix.** A job's lists, and an erasure's digests, are written in pieces of 16,000 bytes, one after another, before the entry that names them (`core/long_lists.py`). They are erased after it. They are read page by page, or one by one if the first is much slower than a small value.

Three ledger hosts with 1 Mbit/s between them, on three busy cores, one run each:

| A fit that leaves out 19,000 labels | `submit` | Longest without a commit | [Pauses](a-ledger-host-that-loses-large-packets-stops-the-ledger.md) |
|---|---|---|---|
| Before | Failed after 33 s | About 17 s | 3 |
| One entry, with no repeat while it may be crossing | Failed after 50 s | About 20 s | 3 |
| Pieces of 64,000 bytes, which are still repeated | 42 s | About 6 s | 2 |
| Pieces of 16,000 bytes, in three runs | Within 8 s | Under 4 s, the time between looks | 0 |

| An erasure of 6,000 labels | Outcome |
|---|---|
| In the job's record | Not submitted in 70 s |
| Pieces, always read 16 to a page | The ledger went on, but no leader took the job up in 80 s |
| Pieces, read one by one, in two runs | Done after 44 and 30 s, with a stall of 3 to 5 s while the leader read them |

In one independent run at 1 Mbit/s, an erasure of 19,000 labels took 99 s, with no answer from the coordinator for about 25 s.

**Cost.** A list takes a commit for every 16,000 bytes, so up to 125, which is slow on a ledger with slow disks. Each piece leaves an empty key behind.

**Test.** `tests/cluster/test_thin_links.py`. The pieces have since been replaced by [files on the nodes](../labels-in-files.md), which [a dataset's own lists](a-datasets-long-list-stops-a-ledger-on-thin-links.md) use too.
