# A file from which an erased rider was removed is refused as changed

Status: open.
Cases: the second lead of the datasets' test

**Found by** independent testing of datasets (model-run).

**How it showed.** The manual asks users to remove an erased rider from their input files. Every add that names such a file is then refused. Nothing is lost.

**Cause.** A file is known only by the digest of all its bytes.

**What was done.** Nothing was built. The manual now says to move such files out of the folder. Three designs were weighed:

| Option | Outcome |
|---|---|
| Skip any smaller file after an erasure | Rejected. It would pass over real corrections. |
| Replace the file's stored rows | Wrong with a key, since the rows that it superseded are gone. |
| Compare its rows with the stored ones, in every column | Right, but it needs a pass of its own before the add, and with a key the superseded rows cannot be compared. |

**Test.** `test_a_file_from_which_an_erased_rider_was_removed_is_in_already` in `tests/cli/test_add_verdicts.py` is expected to fail.
