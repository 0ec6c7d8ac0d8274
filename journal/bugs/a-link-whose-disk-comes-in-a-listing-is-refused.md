# A link is refused as a pipe if its disk is mounted during the listing

Status: fixed.
Cases: none

Found by [a second reading of the deleted tests](../rereading-the-loosened-tests.md) (model-run). An input folder has a link to a folder on a disk that is not mounted. If the disk comes in the middle of a listing, the input is refused: "not a regular file; a pipe cannot be read in pieces". A test held this case until 9dda6a96.

**Cause,** by reading. The search takes the dangling link for a file, and it is a folder by the time it is described. `Lister._listing` raises that error before it asks whether the mounts have changed.

**Fix.** After any error the search begins again if the mount under its last path has changed. Asking about the whole table would never end on a machine whose containers come and go.

**Test.** `test_a_link_whose_disk_comes_during_a_listing_is_no_bad_input` in `tests/listing/test_missing_disks.py`.
