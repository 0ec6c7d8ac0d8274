# `to_ktensor` shifts the indices of a FROSTT file in which one is unused

Status: open.

**Found by** independent testing of the clients (model-run). A `.tns` file without index 3, and no `--shape`, gave a factor of 29 rows in which index 20 was row 19. The manual says that coordinates keep their indices. `Coordinates` in memory do.

**Cause.** An unused index has no label and so no row, and the conversion only sorts the labels. The result does not record that they are indices, or where they start, so it cannot tell this mode from card numbers with gaps.

**What a fix needs.** Either the result records each mode's first index, and the conversion fills in rows of zeros; or the reader declares the range from the first index to the largest, which it knows only after a whole pass. `--shape` avoids the bug.

**Test.** tests/cli/test_conversions.py, expected to fail.
