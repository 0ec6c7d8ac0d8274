# One machine's dead data disk failed every new job

Status: fixed.
Cases: a later find

**Found by** independent testing of the fixes to mounts (model-run).

**How it showed.** One machine's `--data-dir` was on XFS, which shut down. Every later job failed with `internal error: ListInputs failed`, although the input was on sound disks. The next change of that machine's mounts ended its first node. `b34adea` converged.

**Cause.** New with the nodes' [reading each other's notes of mount points](an-unmounted-disk-passed-for-no-input.md). Reading a note was guarded, but looking for the notes was not. Tests had used ext4, which still answers `stat` from its cache once it has shut down.

**Fix.** Notes that cannot be found count as none, since `fstab`, the node's memory and the ledger know the same. A look at the mounts that fails is logged and made again, and ends no node.
Reading for the same mistake showed one more: a stray backslash in any line of `fstab`, as in `/mnt/my\ disk`, raised `ValueError` in every listing and at every start. Only octal escapes are now decoded, as `mount` does.

**Tests.** `test_a_dead_data_disk...` and `test_a_mistyped_line...` in `tests/cluster/test_mount_points.py`, and `test_a_look_that_fails_is_made_again_and_ends_no_node`. On four real machines both jobs converge, and the node stays up.

**Cost.** None.
