# An erasure fails on full disks

Status: open.
Cases: the last of [an operator's findings](a-datasets-operator-was-misled.md)

**Found by** independent testing (model-run), on tmpfs disks with no free byte.

**How it shows.** The job fails, names the full disks, and says that the dataset is unchanged. Dropping whole weeks needs no room, and the erasure works after that.

**Cause.** An erasure rewrites each file that has the rider. By D1 the old version is whole until the commit, and the new one from then on.

**Why it is open.** At the commit both versions are on two machines, and the new files differ from the old. With no free byte, something that was promised must go first. These ways were reasoned, and none was built:

| Way | What it gives up |
|---|---|
| Change the files in place | A crash leaves neither version, and running fits lose theirs. |
| Delete the third copies first | That frees a third of the room, and two new copies take two thirds. |
| Commit a week at a time, in the room of the third copies | The erasure is no longer one change, and two lost machines lose data meanwhile. |
| Only record the labels, and have readers pass over them | The rows stay on the disks, so it could never be `complete`. |

**Test.** `test_an_erasure_needs_no_room` in `tests/simulation/test_open_limits.py` is expected to fail.
