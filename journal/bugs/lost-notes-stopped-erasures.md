# Lost notes stopped erasures and drops

Status: adds stall. Drops and erasures are fixed. What is left is a limit of any system, stated in [the promises](../../docs/promises.md#limits-of-any-system).
Cases: cluster 14

**Found by** a reading of this journal's own limits (model-run).

**How it showed.** With the same bytes damaged in every copy of a dataset's notes, every change stalled.

**Cause.** Each change began by reading the notes, though only an add or an unload needs their list of files.

**Fix.** Drops and erasures now go on. An erasure's digests go into an addendum, which the next change that can read the notes takes in. The sample, whose loss stalled adds too, no longer exists.

**What failed.** We built an add that goes on with empty notes, and ran it on a local cluster. Seven files of 400 rows were added, ten riders erased, and all copies of the notes removed. Then an eighth file came.

| The add | Right | Got |
|---|---|---|
| The folder, with a key | 3,095 rows | 3,200: all 105 rows of the erased riders were in |
| The folder, without a key | 3,095 | Refused, since the old files counted as repeats |
| The new file alone | 3,095 | 3,106: its 11 rows of erased riders were in |

**Why no fix is possible.** Take two datasets of the same files. One has erased a rider who has no row yet, and the other another such rider. Their tiles are equal, and only the digests differ. The next file has both riders, so an add without the digests is wrong for one of them. Keeping the digests elsewhere too is only one more copy, and the bug is about the loss of all. So adds stall until a copy is back, or the dataset is begun again. It then [takes its erasures from the receipts](a-dataset-that-was-begun-again-had-its-erased-riders.md), unless those are lost too.

An undated dataset still has no week to unload, which was not attempted. Full disks have [their own entry](an-erasure-needs-room.md).

**Tests.** The first two of `tests/simulation/test_dataset_notes.py`.
