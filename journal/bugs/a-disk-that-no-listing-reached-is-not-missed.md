# A disk that came after the nodes' start is missed only if a listing has led into it

Status: fixed.
Cases: none

Found by [a second reading of the deleted tests](../rereading-the-loosened-tests.md) (model-run). A disk below a local folder is mounted after the nodes have started. A job lists other input of that folder, and then the disk goes. A listing of the whole folder now gives the remaining files as the whole input, and waits for nothing. docs/folders.md says that a mount is waited for "once a node has seen it".
On real processes, with a tmpfs that was mounted for 4 s between two jobs, the fit took half of the input and ended well. It now stalls.

**Cause,** by reading. Mounts were noted at a node's start, and later only where a search led (`Routes`). Before 9dda6a96 a node looked at its table again and again.

**Fix.** A node reads its table every 2 s (`mount_watch.py`), and every listing reports all mounts below the data folders.
The first form only repeated the look at the start, and its test failed: that look had never followed a data folder that is a link. Each folder's links are now followed in a thread of its own, since that can hang.

Independent testing of the fix (model-run) found two gaps, which are mended. A file that the feed wrote into the bare point of a disk that no job had read got that point stamped, so a part was fitted, and the true disk was refused later. A point is now stamped only while it is mounted.
And a point was never forgotten, so a later plain folder of its name stalled jobs. A listing that finds it removed now forgets it. The first form also forgot a point that lay on a lost disk, and a further test got a partial fit from that. Only a point directly in a stamped folder counts.

**Cost.** A disk that was mounted there for a while is waited for until its mount point is removed, as the manual says. One that comes and goes within 2 s is still unseen.

**Test.** `test_a_disk_that_came_after_the_start_is_missed_though_only_other_input_was_listed` and `test_a_disk_that_came_and_went_between_two_jobs_is_missed` in `tests/listing/test_missing_disks.py`.
