# An add of keys of 512 bytes or more exceeds `--memory`

Status: open.
Cases: none

Found by independent testing of the fix that keeps long keys out of lists (model-run). These are the peaks of two nodes together, under `--memory 1100MB`:

| Rows | Bytes of a key | Peak, MB |
|---|---|---|
| 6 million | 200 | 808 |
| 2 million | 512 | 1,170 |
| 1 million | 1,024 | 1,637 |
| 400,000 | 1,920 | 1,826, where e85b66e took 3,240 |

**Cause.** The peak is in the rewriting. In one process, 60,000 keys of 1,920 bytes (115 MB) took 20 MB while they were read and spilled, and 356 MB while they were rewritten. Keys of 512 bytes took 99 MB there, and those of 48 took 15.
By reading, new rows are portioned by their number, not by their bytes: see `NEW_ROW_WEIGHT`, `RowFormat.bucket_bits` and `STEP_ROWS`.

**No fix was tried.**

**Test.** `test_a_large_add_stays_within_the_nodes_memory` in `tests/tensor/test_new_long_keys.py` is an expected failure with long keys, and passes with short ones. Its first form added one large file. The harness then held all the keys itself, so no fix could have passed.
