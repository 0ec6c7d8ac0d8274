# With one machine of eight killed every 4 s, a large fit has no end

Status: open.
Cases: cluster 5

**Found** in the project's own [measurement](../machines-that-go-and-come.md).

**Repeated** with eight network namespaces on three cores of a crowded host, at rank 32. Each victim fell silent, and a new machine was started.

| Nonzeros | Clean | Under kills |
|---|---|---|
| 38 million | 14 s | 18, 25, 27 and 33 s. A fifth run was still searching after 120 s. |
| 101 million | 23 s | No end in 90 s: 22 epochs, 33 s of recoveries and 3 s of training |
| The same, if after two losses no epoch ends for a newcomer | | No end in 90 s: 16 epochs, 20 s of recoveries and 13 s of training |

**The attempt** in the last row is one more condition on `_gains` in `jobs/watching.py`. It was not kept, since the fit still did not end, and a job would go without new machines for good.

**What is left.** The job had only 4 to 7 machines, since starting the new ones used the same cores. And each failure drops the period under way, so a period that outlasts the gap between kills never counts.

**A second attempt** let a survivor's period run on through the end of an epoch, and used it in the next if the block's exchange was the same. It ran in the simulator only, with two seeds for 120 s each:

| Period | Without | With |
|---|---|---|
| 1 s | Ends in 12 s | Ends in 8 to 12 s |
| 1.5 s | No end, 63 steps | One ends in 12 s, one makes 64 steps |
| 2.5 s | No end, 32 to 33 steps | No end, 37 to 38 steps |
| 4.5 s | No end, no step | No end, 23 to 27 steps |

It was not kept, since the fit steps on and still does not end. The last steps need every block at once, and with a period above the gap some block's worker is always younger than a period. Each block's last refit would have to be stored on two machines by itself, against a center that stays fixed across epochs. That was not built.

**The third attempt** built that, and [was kept](../late-blocks.md). Periods run on, lost blocks join late, and the last refit and its save go block by block. With kills from the start of training on, the fit of 101 million nonzeros ends in 2.2 times its clean time.

**Still open.** The load and the search now end, and [the blocks are stored first](../failures-before-the-first-step.md). But on an overbooked computer training had not converged after 150 s, nor after 70 s with kills only from training on. That entry says why.

**Tests.** `tests/simulation/test_open_waits.py` and `test_late_workers.py` pass.
