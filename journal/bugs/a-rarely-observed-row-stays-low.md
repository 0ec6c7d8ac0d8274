# A rarely observed row stays near its warm start's level

Status: fixed. [The default grid keeps slices whole](../fitting-only-what-is-right.md), and a grid that splits them ends as `stopped`. The rest of this page is as it was while the bug was open.
Cases: none

It is fixed except where a list names two modes, such as stations and times, and the grid splits one of them.

**Found by** a review of this journal (model-run). Our first trial, with nine hours observed, had shown nothing. A station that doubles while a fiftieth of it is observed does.

**Cause.** [Filling moves a row only by its observed share](../unknown-cells.md). The remedy was used only with private slices and no ridge.

**Fix.** A ridge leaves the model short of the counts, which acts as if more had been observed, so the remedy takes that into the shares. It also holds beside shared slices if all blocks lack the same cells.

| Fitted over observed counts, and the loss, in one run each | Before | With the remedy |
|---|---|---|
| A ridge of 1e-6 | 0.61, 172,184 | 1.00, 172,172 |
| A ridge of 0.01, which rightly shrinks the row | 0.04, 174,524 | 0.06, 174,484 |
| `--grid` splits the hours | 0.60, 172,185 | 0.98, 172,170 |
| `--grid` splits the stations | 0.60, 172,185 | 1.22, 172,197 |

The last overshot because each block kept its own columns' sums. A block with part of a column no longer does, which gives 1.00 and 172,172 on three grids. A mask on the slice mode, in a table without cards, was not tried.

**What is open.** With an outage from Monday 08:00, a station's blocks lack different cells. The truth is 6,000, and a grid that splits only cards gives 6,121 at a loss of 172,949. One run each:

| Level and loss | Split stations | Split hours |
|---|---|---|
| No remedy, as now | 5,155, 172,951 | 5,162, 172,951 |
| Each block by its own share | 5,819, 172,955 | 5,724, 172,952 |
| All of a row's blocks by its overall share (`experiments/levels_across_blocks.patch`) | 5,662, 172,954 | 22,987, 173,043 |

The second raises the loss, and a block that saw nothing of the row pulls it down. We guessed that the third was free of bias, since the blocks' corrections cancel at the optimum. They did not, probably because a block's counts cannot go below zero. A sound remedy needs the row's counts from all its blocks.

**Tests.** `tests/cli/test_small_shares.py`, where the morning on a split grid is expected to fail.
