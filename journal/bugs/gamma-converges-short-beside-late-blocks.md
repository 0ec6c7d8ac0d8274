# `gamma` can say `converged` too early beside late blocks

Status: open.

**Found by** independent testing of [the fix for dense tables](a-late-block-ends-a-dense-table-short.md) (model-run).

**How it shows.** In one process, with two blocks of eight 4 and 8 times as slow, 2 of 20 seeds converge at 0.936 and 0.960. The audit gains 6.7% and 4.1%, and at most 0.92% on equal workers. It has not shown on real nodes, where over 40 slowed fits gained at most 0.87%.

**Cause.** After a rest beside a late block, `start_afresh` shrinks the window to its least, three rounds. A slow stretch of a few steps then confirms the rest. With a longer window, both fits go on for over 200 steps.

| Tried: the count of rounds that sizes the window | The two fits | Time, over that of equal workers at the slow one's pace |
|---|---|---|
| Starts at 1, as now | 0.936, 0.960 | Below 0.8 |
| Keeps up to 15 | 0.937, 0.9996 | 0.71 to 0.98 |
| Keeps up to 25 | 0.9996, 0.9996 | 0.84 to 1.8 |
| Keeps all but five | 0.9996, 0.9996 | 0.84 to 4.7 |

The times are virtual, of the four sampled losses in the first test of `tests/model/test_late_blocks.py`, which allows 0.8. None was kept: each fails that test, and those that mend both fits can be slower than always waiting. Always waiting under these losses is the plain fix, and would withdraw the promise that they go on without a late block.

**Test.** `tests/model/test_rest_beside_late_blocks.py` is expected to fail.
