# A disk that came after the nodes' start is missed only if a listing has led into it

Status: open.
Cases: none

Found by [a second reading of the deleted tests](../rereading-the-loosened-tests.md) (model-run). A disk below a local folder is mounted after the nodes have started. A job lists other input of that folder, and then the disk goes. A listing of the whole folder now gives the remaining files as the whole input, and waits for nothing. docs/folders.md says that a mount is waited for "once a node has seen it".
This was seen in the listing's code with a staged table of mounts, not on real mounts.

**Cause,** by reading. Mounts are noted at a node's start (`node_process._note_mounts`), and later only where a search leads (`Routes`). Before 9dda6a96 a node looked at its table again and again.

**No fix was tried.** Repeating `_note_mounts` whenever the table changes should do. Declaring the disk as a folder avoids the bug.

**Test.** `test_a_disk_that_came_after_the_start_is_missed_though_only_other_input_was_listed` in `tests/listing/test_missing_disks.py` is an expected failure.
