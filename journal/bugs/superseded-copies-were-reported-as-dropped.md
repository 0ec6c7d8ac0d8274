# An add reported some superseded rows as dropped

Status: fixed.
Cases: none

**Found by** [the check that a change accounts for every row](../checks-of-the-tensor.md), in its first run over the seeded tests.

**How it showed.** The dataset's rows were right. But where a card had too many stored rows to unpack at once, and a few new ones with copies of one key, the add's count of superseded rows was too low.

**Cause.** `_merge_copies` folded the copies, and counted them only if the rows had not been through `settled` before. With a key that earlier step counts nothing. `dropped` was defined as whatever was left over, so the figures balanced.

**Fix.** With a key the folded copies always count. `dropped` is now counted too.

**Test.** Every change of `HeldDataset` in `tests/tensor/stored_support.py` must balance. Four seeds of `tests/tensor/test_stored_giants.py` failed that.
