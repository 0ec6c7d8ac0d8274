# One dead data folder blocked reading from the others

Status: fixed.
Cases: storage-13

**Found by** independent testing of saved state (model-run).

**How it showed.** A results mount hung on one machine. A job whose input was on that machine's sound disk stalled, and blamed the sound disk.

**Cause.** Each check of a path resolved the data folders in turn. The search for a lake's marks climbed until a check failed, and a check that fails has resolved them all. So the folders' order did not matter.

**Fix.** The folder that holds the path by its name is resolved first, and the climb makes no checks.

**It came back** with the search for manifests above a folder, which climbed to the root and checked each step. The test did not ask for manifests, and only a run of all the earlier cases showed it. The climb now asks whether a manifest is there before it asks whether it may be read. A first mend kept to the data folders that hold the input by name. Independent testing (model-run) showed that it missed a manifest in an outer folder declared by a link, and fitted a cut file.

**Tests.** `a_listing_does_not_look_at_other_data_folders` and the next two in `tests/tensor/test_searching.py`.
