# A mostly superseded file took back corrections when it was rewritten

Status: fixed.
Cases: none

**Found by** independent testing of [the fix for moves](some-moves-still-take-back-corrections.md) (model-run).

| How it showed | Cause | Fix, in `protocol/changes/origins.py` |
|---|---|---|
| After a drop, a rolling export was converted with the same rows: 90 voids for 100 | Counting the rows left after a drop made it a guess that was then neither tried nor left to the next rule | A guess is left out only if it was tried |
| Without a drop, one was split, shortened or merged: 0 voids for 10 | Its superseded rows counted as stored | A last guess: a folder's new files have most of its stored keys, and more than half as many keys of it and of those that superseded it as it had rows |
| 120 corrections were refused as the move of a deleted file of 200 superseded rows | With no stored row to compare, any part of its keys passed for it | A clearly shorter file whose rows nearly all differ from the stored ones is corrections |

The parts of a wholly superseded file are now measured together. [Other rewritings of such a file](a-wholly-superseded-file-can-take-back-corrections.md) are still missed.

**Not chosen, by reasoning.** Demanding the same number of rows in the third case would let a file that lost one row through in silence. Counting only stored keys in the second would refuse corrections of a rolling export's oldest day.

**Tests.** In `tests/cli/test_rewritten_files.py`, from `test_a_mostly_superseded_file_that_is_converted_after_a_drop_takes_back_no_correction` on. Of 70 random histories of rewriting, 8 were silently wrong before and 2 are now. Of 70 ordinary ones, one is refused, as it was before: its corrections have 150 of a deleted file's 200 stored keys.

**Cost.** An add that fits the last guess has the nodes count that file's stored rows. It was not timed.
