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
Survivors would have to keep their work across epochs, as the search's trials do.

**Test.** `tests/simulation/test_open_waits.py` is expected to fail.
