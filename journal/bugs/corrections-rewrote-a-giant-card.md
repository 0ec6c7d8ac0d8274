# A few corrections made an add rewrite all of a giant card's files

Status: fixed before it was released.
Cases: none

**Found by** independent testing of [the fix that cuts such a card into files](a-giant-slice-exceeds-the-memory.md) (model-run). Every other add of 100 corrections wrote 110 of a dataset's 117 MB. The rows were right.

**Cause.** A full file of one label could be merged as soon as it had a cancelled row, and equal files make each other due.

**Fix.** Its list of cancelled rows must have 1% of its bytes. The record has no count of those rows.

**Test.** `test_one_cards_week_is_cut_into_files` in `tests/tensor/test_stored_giants.py`.
