# After an erasure, a file that had gained corrections was skipped

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** A stored file gained 50 rows that move another file's taps to a dropped day. The add said that it was in already, and left 798 taps for DuckDB's 748. e85b66e refused it.

**Cause.** [The comparison of trimmed files](a-file-without-its-erased-rider-is-refused.md) ignored rows that the dataset would not keep. With a key those still supersede others. The same held for unloaded weeks, and for labels erased from a column outside the key.

**Fix.** With a key, only rows whose key has an erased label are ignored. A dropped row passes only if no stored row has a key that it would supersede.

**Not taken.** Trusting any file that has shrunk would still pass one that lost a rider and gained a correction.

**Test.** `test_a_file_that_has_gained_corrections_to_absent_rows_has_changed` in `tests/cli/test_untidy_feeds.py`.
