# An add of keys of 512 bytes or more exceeds `--memory`

Status: fixed.
Cases: none

Found by independent testing of the fix that keeps long keys out of lists (model-run). These are the peaks of two nodes together, under `--memory 1100MB`:

| Rows | Bytes of a key | Peak, MB |
|---|---|---|
| 6 million | 200 | 808 |
| 2 million | 512 | 1,170 |
| 1 million | 1,024 | 1,637 |
| 400,000 | 1,920 | 1,826, where e85b66e took 3,240 |

**Cause.** The peak is in the rewriting. In one process, 60,000 keys of 1,920 bytes (115 MB) took 20 MB while they were read and spilled, and 356 MB while they were rewritten. Keys of 512 bytes took 99 MB there, and those of 48 took 15.
Buckets, steps, waiting tiles and a giant's parts were all sized by their number of rows.

**Fix.** Every 32 bytes of long keys now count as a row (`fewer_for_keys`). A bucket with too many is dealt into spilled ranges of hashes, and a step ends where the unpacked keys are enough.
Stored keys count by their size before compression. The peaks of the first add of 400,000 keys of 1,920 bytes, one run each, as the changes were added:

| | Peak, MB |
|---|---|
| Before | 1,935 |
| Portions by bytes | 1,346 |
| Parquet batches may have under 20,000 rows | 1,239 |
| 32 bytes a row in place of 64, and the lanes count their keys three times | 1,177 |
| A bucket keeps its room until it has been dealt | 1,011 |

A second add of 40,000 took 884 MB, against 1,129. A million random keys of 1,024 bytes took 975.

**A wrong guess.** Counting the readers' kept chunks against the room changed nothing (1,168 MB): they are kept only where failures are expected. It was taken out.

**Cost.** Such buckets go through the disk once more. That was not timed on a quiet machine.

**Tests.** The last two of `tests/tensor/test_new_long_keys.py`.
