# On one block, a dense table's Poisson fit drifted downhill

Status: fixed. `fe49e0b7` has it wherever a fit has one block, as with `--grid 1x1x1`. It became the default when [tiny jobs](../nodes-that-pay.md) got one block.
Cases: a later find

**How it shows.** A table of 200 x 14 x 3 with 8 million taps took 940 to 2,622 exchanges at rank 3, where two blocks took 8 to 198. Its loss rose from version to version, and the job went back to its first one. With fewer taps it converged, but up to 0.6% below the fit on two blocks.

**Cause.** The pull is the ratio of a block's noise to the center's move, and the noise was measured as the distance of a block's counts from the center's. A lone block's counts become the center, so it showed no noise, and the pull stayed at its least, 2.5. On two blocks it rose to 1,000.
The replica therefore followed each mini-batch of a dozen slices, which biases the counts by more than faint patterns are worth.

**Fix.** A lone block adds the distance between its running average and its whole pass to the spread that it reports. That average spans about half of the block, so the pull comes out near that of two blocks.

These fits ran in one process, each row from one search's model, and were stopped after 500 exchanges. Each cell has the exchanges and the fit.

| Input, rank | One block, before | After | Two blocks |
|---|---|---|---|
| 200 x 14 x 3, 8 million taps, 3 | Stopped, 0.073856 | 12, 0.074153 | 12, 0.074153 |
| The same with 1.5 million, 4 | Stopped, 0.106780 | 78, 0.107142 | 80, 0.107143 |
| The same with 100,000, 3 | 236, 0.071508 | 116, 0.071896 | 116, 0.071897 |
| 200 x 42, 2 million taps, 2 | Stopped, 0.048056 | 4, 0.048700 | 4, 0.048700 |
| 300 x 24 x 7 with strong patterns, 5 | 7, 0.656530 | 7, 0.656525 | 7, 0.656527 |
| 300,000 taps of riders, 10 | 5, 0.276281 | 5, 0.276281 | 5, 0.276281 |

In all 48 such fits, one block now ends within 0.03% of two, or above. The 16 with riders take the same exchanges as before. On a cluster, three seeds of the first table take 9, 58 and 168 exchanges.

**Other options.** One mini-batch a pass for a lone block also ended the drift, but one fit stopped on a plateau 1% short. So did a spread measured from the running average alone. One mini-batch only for tables that float32 cannot resolve left those with fewer taps 0.3 to 0.8% short.

**A lead.** A warm start of a table of pure noise, from its own result, ended up to 0.7% below that result, on two blocks as on one. It was not traced.

**Test.** `tests/model/test_lone_block.py`. Two of its four tables ended as `stopped` without the fix. Its first form took a warm start for the same start, which the lead above refutes.
