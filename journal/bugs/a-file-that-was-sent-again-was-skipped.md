# A file that was sent again was skipped

Status: fixed.
Cases: datasets-7, review-6, record-1a, record-1b

**Found by** three independent tests (model-run).

**How it showed.** With a key, the original file came again in a later day's folder, to take back a correction. The dataset kept the correction, and a fit of the files did not.

**Cause.** Equal bytes under an equal last name counted as a move, even beside the original.

**Fix.** They are a second file while the original is listed or found at its path. Otherwise the file has moved, and is read again if it has passed one that corrected it. See [the order of files](../the-order-of-a-datasets-files.md).

**Test.** The first two of `tests/cli/test_dataset_order.py`.
