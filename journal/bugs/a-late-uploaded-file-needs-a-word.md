# A late uploaded file is refused if a later one has corrected it

Status: open.
Cases: none

**Found by** a record of datasets under faults (independent testing, model-run): 3 of 77 right requests were refused. No fault is needed. `e85b66e` adds such a file rightly.

**Cause.** A new file that shares keys with a stored one, and sorts before it, is taken only if the nodes still find the stored one. That stops [unseen moves](../the-order-of-a-datasets-files.md) from reversing corrections. But nodes never find a file that only the client sees.

**Meanwhile,** name both files, or say `--allow-overlap`. Both gave the right rows.

**No fix was tried yet.** The client could list the folder of the files that it uploads, which would settle it while the later file is there.

**Test.** An expected failure in `tests/cli/test_untidy_feeds.py`. It deletes the later file, since its nodes share the client's disk.
