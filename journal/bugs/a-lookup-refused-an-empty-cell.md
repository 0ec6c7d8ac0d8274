# A dataset refused a filter by lookup if one cell was empty

Status: fixed.
Cases: analyst-15, datasets-6

**Found by** two model-run tests of 94699a4e.

**How it showed.** After an add with `--drop-incomplete`, `--where district!=Docks` ended with "--lookup station has no district for ''". The files were fitted.

**Cause.** A dataset stores an empty cell as a reserved label and a bit. `LookupCheck` looked at the label and not at the bit.

**Fix.** It passes over the rows that have the bit, for short columns and for the long one.

**Test.** `tests/tensor/test_dataset_paths.py`, whose feeds have empty cells and whose questions filter by district.
