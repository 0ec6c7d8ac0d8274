# Keeping a dataset's files

A dataset may be the only copy of its rows, and may have 100,000 files. Every stored file used to belong to a job, whose folders live and die whole.
[The promises](../docs/promises.md#datasets) say what users get.

## Who decides what goes

| Option | Outcome |
|---|---|
| Nodes ask what to keep, as they do for jobs | Not built. The answer would be about 4 MB of names, for every node, whenever any job's retention changes. Nor would anyone learn that an erasure has ended. |
| The leader lists the disks and names what is to go | Chosen. It lists after a change, when nodes come or go, and when the two-minute audit's checksum of a node's names changes. |

Two orders make that safe. The disks are listed before the record is read, so an unnamed file outside the open claim can never be named later.
The dataset is read before the pins, since a job writes its pin before it reads the dataset.

The record names the nodes that may still have erased files. A list in the leader's memory would have made a machine pending again that was clean, and went down before a takeover.

## Dropping spare copies

This is the first code that deletes a file which the ledger names. Two nodes may both believe that they lead, and each could drop the copies that the other relies on.
Fencing by term fails when a node restarts and forgets the fence, or the ledger goes back. So a leader marks the spares, then has the others read, then drops what is still marked, and any such reading takes a mark off.
A test runs all 20 orders of two leaders' three steps.

## Where files belong

A fit wants each node to hold one range of the hashes, the same in all weeks. Each triple of [zones.md](zones.md) therefore gets one range. Absent and drained machines keep their places, so a reboot moves nothing.
The price is that triples are cut anew when the count of machines changes. By calculation:

| Machines | Copies that move | The least possible |
|---|---|---|
| 16 to 17 | 23% | 6% |
| 17 to 18 | 86% | 6% |
| 63 to 64 | 44% | 2% |
| 16 to 32 | 89% | 50% |
| 16 to 64 | 95% | 75% |

Triples that are recorded in the roster, and only added to, would move far less. That is not built. Moves instead rest four times as long as they copy while a job runs. Their cost to a large fit is not measured.

## A ledger that goes back

The first design kept the files of claims that the ledger had not reached, and did no more. That loses the dataset: each change replaces the notes, so the older version names a file that is gone, and retried adds soon pass the newer claims and sweep those too.

| Option | Outcome |
|---|---|
| Keep replaced files for a day | It delays erasures, and doubles the disk after one. |
| Leave a copy of the record on three nodes before each sweep | Chosen. It is taken up if the ledger's version lacks files, and the copy comes from that version and lacks none. A restore of all disks lacks none, and so is left as it is. |

A restore cannot apply later erasures, since nothing outside the backup records them. Its script leaves a folder that the leader finds, so that `status` says so.

A backup of running machines has two races: a change replaces files after the ledger is copied, and a file moves to a machine that is already done. `dataset keep-files` ends both.

## 100,000 files

A local cluster of 6 nodes on 3 shared cores, with 100,740 empty files in 365 folders, beside other tests. One run each, before the copies of the record and the repair's use of homes were added.

| Stretch | Leader's core-seconds | Its longest silence | The same before `gc=False` and the limit on copies under way |
|---|---|---|---|
| 20 s after a new version | 2.6 | 0.25 s | 0.48 s |
| 20 s at rest | 0.2 | 0.01 s | 0.01 s |
| 120 s after a node's loss | 15.0 | 0.38 s | 1.07 s |
| 200 s after its return | 22.1 | 1.32 s | 2.15 s |
| 30 s after deletion | 2.9 | 0.24 s | 0.85 s |

With 64 machines' names such a record takes 4.1 MB of the ledger's 10. Decoding it took 0.54 s, and 0.18 s with `gc=False`. A leader is given up after 3 s, so this is near the limit of one record.

## What the tests found

The simulator's users add, drop, erase, fit and delete under its random faults, of which many are aimed at the messages of a change: `python -m tests.simulation --datasets`.
A plain list of rows follows each commit, and every fit's blocks are held against it. Eleven planted bugs are caught.

| Find | How | Fix |
|---|---|---|
| A fit with `--since` and `--until`, but no mode of time, was refused as having no rows on any day | The first 30 seeds | The window notes the days that it saw |
| A drop or an erasure beside a small job died of an overflow | A scenario | A job without files counts as large |
| An add on full disks stalled, and held up every later change | A scenario | It fails |
| An add failed because another had changed the dataset under it | 2 of 600 seeds | The leader had ended its claim between two epochs. A claim now lasts until its job ends. |
| A node that was away for 3 s could cost 2,000 copies | A local cluster's log after a restart | Six are asked of a node at a time, and the repair stops when it returns |
| Growth from 3 machines to 6 copied every file to the last one, at full speed | Real machines | All copies had come to lie too close by name. That copy now goes to the file's home, at the pace of a move. |
| A spare was dropped on the word of a file that was visible but not yet durable | 1 seed | A file that is being written counts as no copy. The seed's own path was the simulator's fault: its disk did not sync at a start, as the real one does. |

After these fixes 2,400 seeds passed, a quarter each plain, with zones, with jobs side by side, and with both. They made 8,850 versions and checked 3,634 fits.
A seed repeats its run, but not its digest, since a record's checksum depends on the input's temporary path.

## The simulator's changes

A model that did not write them read them, and found none weaker without need. The simulated disk syncs at a node's start because `FolderDisk` syncs every folder then.
Jobs on plain files are checked against the same tensor as before. The checks that are skipped concern only changes, which have no versions, and fits of a dataset that store no blocks.
Another model read them too, with the same verdict. The files that `rest.litter` now allows are only those that the record names, and its current version's copy.

## Cases that the manual leaves out

- If only a week's hashes of corrected rows are lost, fits go on and adds stall. Any `dataset unload` or erasure discards the lost hashes, and adds go on.
- When the ledger has gone back, and a dataset's later changes had removed files, the dataset goes on from the later version whose files are all on the disks, up to 63 changes on. That also holds if nobody noticed that the ledger went back. If no version is complete, its changes stall until every machine is up or forgotten.
