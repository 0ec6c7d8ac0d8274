# `to_ktensor` shifted the indices of a FROSTT file in which one was unused

Status: fixed.

**Found by** independent testing of the clients (model-run). A `.tns` file without index 3, and no `--shape`, gave a factor of 29 rows in which index 20 was row 19. The manual says that coordinates keep their indices. `Coordinates` in memory do.

**Cause.** An unused index has no label and so no row, and the conversion only sorted the labels. The result did not record that they are indices, or where they start, so it could not tell this mode from card numbers with gaps.

**Fix.** The schema and `result.json` carry `first_index`, and the conversions fill in rows of zeros. The other way, to declare the range while reading, needs a whole pass before the shuffle.
Results of earlier releases do not say, and are converted as before.

**Test.** tests/cli/test_conversions.py.

**Cost.** A converted factor has as many rows as its largest index.
