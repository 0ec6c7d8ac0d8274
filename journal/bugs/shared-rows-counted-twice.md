# Rows that two files shared were counted twice

Status: fixed.
Cases: input-10, input-11, input-20, input-18 (the table beside its own partitions)

Found by independent testing of the readers (model-run). A table beside a later part of itself gave 90,000 taps for 60,000; beside its small parts or its partitions, twice its total. `--since` switched off even the checks that existed, and
48 files beside their `.zst` copies passed on 1 to 3 nodes, but not on 8.

**Causes.** Files were compared only by their first 256 rows. Those were hashed after the filters, which left none of a sorted file; not at all for small files that a node read as a run; and only within one partition.
A file's likeness held its length, which only gzip gives without decompressing.

**Fix.** Every batch is searched for the first kept entries of the other files ([the design](../files-that-share-rows.md)). The opening is taken before the filters. Likeness is of the first 64 KiB alone, and the whole
content settles it. A refusal names the line at which the other file begins.

**What failed.** The new property test found a part that went unnoticed: its truths were the text `True`, and the table's were booleans. They now hash alike.

**Test.** `tests/tensor/test_counted_once.py`; the hazards `copy`, `part`, `whole` and `overlap` of `test_any_form.py`, also on a cluster.

**Cost and limits** are in the design entry.
