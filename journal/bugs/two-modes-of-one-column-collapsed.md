# Of two modes from one column of a dataset, the first had one label

Status: fixed.
Cases: analyst-1

**Found by** a model-run test of 94699a4e.

**How it showed.** `fit dataset:taps --lookup station=stations.csv --modes card,station,district,time:hour --value cents` converged with 1 station of 30, which had all the money. The total was right. It took a value, a binary loss, six modes or a processor without AVX2, since plain counts go another way.

**Cause.** `Window._sift` kept the fields of a tile in a dict by their stored column, so of two fields with one column only the last was written. The test that held the two inner paths equal had no lookups.

**Fix.** A list of pairs takes the dict's place. It costs nothing. [The checks of a load](../checks-of-the-tensor.md) now also stop such a tensor.

**Test.** `tests/tensor/test_dataset_paths.py` asks seeded questions of the files, the shuffle, the counted cells and five forced inner paths, and holds each against a plain count. Without this fix and [the next](a-lookup-refused-an-empty-cell.md), 14 of its 16 seeds fail.
