# An erasure fails on disks that hold no room back

Status: what is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).

**Found by** independent testing (model-run), as a part of [a larger bug](an-erasure-needs-room.md).

**How it shows.** The disks were full before the nodes could hold anything back. The job fails, names them, and says that the dataset is unchanged. Nothing is lost.

**Cause.** An erasure is confirmed only once two machines have its labels, its lists and its receipt, which takes some bytes on each.

**Attempts.** Room that is held back, and striking the rows, were both built, and are measured in that entry. Striking now applies to this case too, and fails at its first small file. The ledger could take the labels, but not the receipt, which must outlast a restore of the ledger. That was not built.

**Tests.** `test_an_erasure_without_any_room_fails_openly_and_changes_nothing` in `tests/simulation/test_open_limits.py`.
