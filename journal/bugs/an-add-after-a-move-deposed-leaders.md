# After a move, an add deposed one leader after another

Status: fixed.
Cases: review-4

**Found by** a design review (model-run).

**How it showed.** With 4,368 hourly folders that had moved, an add of 672 files had no end after 150 s, in 11 to 15 epochs.

**Cause.** Each new file was placed among all stored ones, on the leader's event loop.

**Fix.** No file is placed any more: [the order of files](../the-order-of-a-datasets-files.md) is one sort. Recognizing files is linear in their number, and runs in a thread.

**Test.** `tests/simulation/test_dataset_notes.py` counts the calls that recognizing and ordering make, for 400 and for 1,600 moved files. The case's whole script now takes 18 s.
