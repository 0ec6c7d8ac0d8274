# A large erasure failed on full disks

Status: fixed.
Cases: the last of [an operator's findings](a-datasets-operator-was-misled.md)

**Found by** independent testing (model-run), on tmpfs disks with no free byte.

**How it showed.** The job failed, named the full disks, and said that the dataset was unchanged.

**Cause.** An erasure rewrites each file that has the rider. By D1 the old version is whole until the commit, and the new one from then on.

**The first fix.** Each node holds back room in a file without contents, which only changes that add no rows may use. It is 1.25 times the node's part of its largest dataset, and at most a tenth of the disk. A mere threshold of free bytes would not keep out other programs.

Four real workers on tmpfs each held 8 MB of 3 million rows. Another program filled the disks before each erasure.

| Disk | 1 rider | 100 riders | 100 more |
|---|---|---|---|
| 120 MiB | erased | erased | erased |
| 40 MiB | erased | fails | fails |
| 14 MiB | fails | fails | fails |

At first the last erasure on 120 MiB failed too: the room grew back only as far as 1% of the disk stayed free. It now takes back all that it gave. That mend at first never counted what was given, as independent testing (model-run) found: the third small erasure failed. The table is from before the count.

**Cost.** A disk is full up to a tenth sooner. A node without datasets holds nothing back.

## Erasures that are larger than the room

A hundred riders are in every file, so room for any erasure would be half of the disk. Changing files in place, deleting the third copies and committing a week at a time each give up a promise. Only recording the labels was rejected since the rows would stay. The wrong guess was that one commit must both hide the rows and take them off the disks.

**Fix.** Where the disks lack room for the new files, the erasure strikes the rows: it puts them on the files' lists of cancelled rows, which every reader already heeds. That is one small commit, so D1 holds. The leader then submits changes that each rewrite a sixteenth of the dataset, and alter no row. Each begins when the last one's files are swept, and is half as large after a failure. The erasure is pending until no disk has a struck file. `changes/struck.py` chooses both.

Four real workers on tmpfs each held 9 MB of 3 million rows in 13 weeks, and another program filled the disks before each erasure. Each took 2 s or less to confirm, and a fit had the exact total afterwards. These are the times until `complete`, from one run each:

| Disk | 1 rider | 100 riders | 100 more | 1 station |
|---|---|---|---|---|
| 40 MiB | 14 s | 42 s | 40 s | 41 s |
| 14 MiB | 16 s | 40 s | 40 s | 40 s |
| 40 MiB, all rows in one week | 5 s | 13 s | 13 s | 13 s |

**Cost.** On full disks an erasure makes up to about 20 versions, each with its job, and every step waits for the fits that began before it. Each erasure first asks the nodes for their room.

At first an erasure in one file, or in under a sixteenth of the dataset, was taken to fit. Independent testing (model-run) had one rider fail where a hundred worked, with files of 1.9 MB and a room of 1.47 MB. Now all are measured, so on full disks even the smallest is struck first.

**What any erasure needs.** It must store its labels and its lists, so [it fails without any room](an-erasure-fails-without-any-room.md). If the room does not take one file, the rows are struck, and `status` says that the erasure waits for space.

**Tests.** `tests/cluster/test_erasing_room.py` and `tests/simulation/test_tombstones.py`.
