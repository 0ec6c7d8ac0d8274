# Tables from memory lost corrections

Status: fixed.
Cases: datasets-14, connectors-1

**Found by** independent testing of datasets and of clients (model-run).

**How it showed.** A table beat the next night's corrections in `bus/`, since it sorted after `rail/`. A frame of over 10 million rows that came again with one row mended undid its own 1,000 corrections. A table that came again after a correction was skipped.

**Cause.** A table was given a place among paths, and each part of it was recognized by itself.

**Fix.** A table is one input, and is ordered by its add. The same table after a correction may be a retry or a retraction, so it is refused until the user says which. See [the order of files](../the-order-of-a-datasets-files.md).

**Test.** The three tests of tables in `tests/cli/test_dataset_order.py`.

**Cost.** A program that adds the same tables again, of which one corrects another, is now refused where it was passed over.
