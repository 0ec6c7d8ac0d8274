# Lost notes stopped erasures and drops

Status: open for adds. Drops and erasures are fixed.
Cases: cluster 14

**Found by** a reading of this journal's own limits (model-run).

**How it showed.** With the same bytes damaged in every copy of a dataset's notes, every change stalled.

**Cause.** Each change began by reading the notes, though only an add or an unload needs their list of files.

**Fix.** Drops and erasures now go on. An erasure's digests go into an addendum, which the next change that can read the notes takes in. The sample, whose loss stalled adds too, no longer exists.

Adds still stall until a copy is back, and no fix is possible: without the notes an add would bring back erased riders. A dataset that erased a rider and one that never met that rider have the same tiles, so nothing else can tell. Nor could it tell which files are in. An undated dataset still has no week to unload, which was not attempted. Full disks have [their own entry](an-erasure-needs-room.md).

**Test.** `test_erasures_and_drops_go_on_without_the_notes_and_hold_when_those_are_back` in `tests/simulation/test_dataset_notes.py`. `test_an_add_goes_on_without_the_notes` there is expected to fail.
