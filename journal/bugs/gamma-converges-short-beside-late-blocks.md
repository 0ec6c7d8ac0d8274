# `gamma` said `converged` too early beside late blocks

Status: fixed.

**Found by** independent testing of [the fix for dense tables](a-late-block-ends-a-dense-table-short.md) (model-run).

**How it shows.** In one process, with two blocks of eight 4 and 8 times as slow, 2 of 20 seeds converge at 0.936 and 0.960. The audit gains 6.7% and 4.1%, and at most 0.92% on equal workers. It has not shown on real nodes, where over 40 slowed fits gained at most 0.87%.

**Cause.** After a rest beside a late block, `start_afresh` shrinks the window to its least, three rounds. A slow stretch of a few steps then confirms the rest. With a longer window, both fits go on for over 200 steps.

| Tried: the count of rounds that sizes the window | The two fits | Time, over that of equal workers at the slow one's pace |
|---|---|---|
| Starts at 1, as it did | 0.936, 0.960 | Below 0.8 |
| Keeps up to 15 | 0.937, 0.9996 | 0.71 to 0.98 |
| Keeps up to 25 | 0.9996, 0.9996 | 0.84 to 1.8 |
| Keeps all but five | 0.9996, 0.9996 | 0.84 to 4.7 |

The times are virtual, of the four sampled losses in the first test of `tests/model/test_late_blocks.py`, which allows 0.8. None was kept: each fails that test, and those that mend both fits can be slower than always waiting. Always waiting under these losses is the plain fix, and would withdraw the promise that they go on without a late block.

**Fix.** In both fits the pace rose while the short window confirmed the rest: 0.70, 0.74, 0.79 of what is allowed. Such a rest is no longer believed, and up to 25 of the earlier rounds count again. Fits that sample zeros are left as they were, since noise makes half of their rounds rise.

| When the rounds count again | Worst fit of 40 seeds | Mean time, three tables | The test of going on |
|---|---|---|---|
| Never, as it was | 0.936 | 220, 63, 234 | Passes |
| All of them, at any rise above a half | 0.995 | 717, 223, 755 | Fails under `bernoulli-odds` |
| All, once a rest has turned into none; no rest while rising | 0.936, of 20 | 336, 67, 498, on fewer seeds | Passes |
| 25, at any rise above a half | 0.995 | 325, 109, 290 | Fails as above |
| **25, at a rise between a half and rest** | 0.991 | 243, 84, 258 | Passes |

The best fit is 0.9996. The second and third tables had 15 seeds, and the third is under `rayleigh`. The rule was chosen on these runs.

**Cost.** 10 to 33% of such a fit's virtual time. Fits without a late block take the same steps.

**Test.** `tests/model/test_rest_beside_late_blocks.py`, which was an expected failure.
