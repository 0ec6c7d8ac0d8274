# A restore brings back riders who were erased after the backup

Status: open.
Cases: cluster 24

**Found by** a reading of the project's own records (model-run).

**How it showed.** After a restore or `resume --lose-history`, erased riders and deleted datasets are back, with a note. A later reading found that `status` dropped that note at the next nightly add.

**Cause.** A backup cannot hold what happened after it, and the restore sets everything later aside.

**Why it is open.** On fresh machines nothing is left that knows of the erasure, so no fix is possible there. Two parts are mended. For a dataset that has had erasures, the note now stays in `status` until the next one. A ledger that went back [unseen](a-ledger-that-goes-back-can-pass-unseen.md) takes the later version from the disks. Any one erasure clears the note, since nothing says which were lost.

**A design for the same machines, not built.** The restore script could carry the later notes over from `before-restore.*`, and the leader could submit their digests as an erasure. It would not help with the released script, or on new machines. Nor could it know that it had the last erasure, so the operator would still have to repeat them all. Carrying the later *records* over would be harmful: after a mistaken drop their version is whole, and would be taken up in place of the backup's.

**Test.** `test_the_note_of_undone_erasures_outlasts_the_nightly_add` in `tests/simulation/test_operators_steps.py`. `test_an_erasure_outlives_the_restore_of_an_earlier_backup` in `test_open_limits.py` is expected to fail.
