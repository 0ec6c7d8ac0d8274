# Ordering a tile's labels could write 7 bytes past a buffer

Status: fixed.
Cases: none

**Found by** a model's reading of 94699a4e. It was never seen in a run.

**Cause.** `order_labels` in `tile.c` rounded the bytes of the labels' text down to whole words when it asked for room. A buffer grows to twice the need and 4,096 bytes, so only a later tile whose need came within a word of that capacity could overrun it.

**Fix.** It rounds up.

**Test.** None: the trigger depends on the exact sizes of two tiles in a row, and the overrun shows only under a sanitizer. `tests/sanitize` runs this function.
