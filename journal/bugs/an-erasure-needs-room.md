# A large erasure fails on full disks

Status: open for erasures that rewrite over a tenth of a disk. Smaller ones are fixed.
Cases: the last of [an operator's findings](a-datasets-operator-was-misled.md)

**Found by** independent testing (model-run), on tmpfs disks with no free byte.

**How it shows.** The job fails, names the full disks, and says that the dataset is unchanged. Dropping whole weeks needs no room, and the erasure works after that.

**Cause.** An erasure rewrites each file that has the rider. By D1 the old version is whole until the commit, and the new one from then on.

**The fix so far.** Each node holds back room in a file without contents, which only changes that add no rows may use. It is 1.25 times the node's part of its largest dataset, and at most a tenth of the disk. A mere threshold of free bytes would not keep out other programs.

Four real workers on tmpfs each held 8 MB of 3 million rows. Another program filled the disks before each erasure.

| Disk | 1 rider | 100 riders | 100 more |
|---|---|---|---|
| 120 MiB | erased | erased | erased |
| 40 MiB | erased | fails | fails |
| 14 MiB | fails | fails | fails |

At first the last erasure on 120 MiB failed too: the room grew back only as far as 1% of the disk stayed free. It now takes back all that it gave. That mend at first never counted what was given, as independent testing (model-run) found: the third small erasure failed. The table is from before the count.

**Cost.** A disk is full up to a tenth sooner. A node without datasets holds nothing back.

**Why the rest is open.** A hundred riders are in every file, so room for any erasure would be half of the disk. At the commit both versions are on two machines, and the new files differ from the old. Without that room, something that was promised must go first. These ways were reasoned, and none was built:

| Way | What it gives up |
|---|---|
| Change the files in place | A crash leaves neither version, and running fits lose theirs. |
| Delete the third copies first | That frees a third of the room, and two new copies take two thirds. |
| Commit a week at a time, in the room of the third copies | The erasure is no longer one change, and two lost machines lose data meanwhile. |
| Only record the labels, and have readers pass over them | The rows stay on the disks, so it could never be `complete`. |

**Tests.** `tests/cluster/test_erasing_room.py`. `test_an_erasure_needs_no_room` in `tests/simulation/test_open_limits.py` is expected to fail.
