# A late uploaded file is refused if a later one has corrected it

Status: fixed.
Cases: none

**Found by** a record of datasets under faults (independent testing, model-run): 3 of 77 right requests were refused. No fault is needed. `e85b66e` adds such a file rightly.

**Cause.** A new file that shares keys with a stored one, and sorts before it, is taken only if the nodes still find the stored one. That stops [unseen moves](../the-order-of-a-datasets-files.md) from reversing corrections. But nodes never find a file that only the client sees.

**Fix.** A client that uploads looks for them. It lists the uploads' folders and the other days' folders beside those, and sends a hash of the path and size of each later file (`client/api/neighbours.py`). It does the same for earlier files of an upload's size, so a file that is sent again is not taken for a moved one.

**Not taken.** Asking the dataset for its paths first would miss the files of adds that are still queued. Trusting names that differ only in a number would be another guess from the shape of paths.

**Left.** A later file in a folder of another kind, or over 4,096 files on, is not seen. [One that was deleted](a-late-file-in-the-second-folder-needs-a-word.md) still needs a word.

**Tests.** `tests/cli/test_uploaded_feeds.py`, whose nodes may not read the client's folder.

**Cost.** Each add that uploads lists those folders, and its record grows by 9 bytes for each such file.
