# A rarely observed row stays near its warm start's level

Status: open.
Cases: none

It is fixed under a ridge, and on grids that leave the masked modes whole.

**Found by** a review of this journal (model-run). Our first trial, with nine hours observed, had shown nothing. A station that doubles while a fiftieth of it is observed does.

**Cause.** [Filling moves a row only by its observed share](../unknown-cells.md). The remedy was used only with private slices and no ridge.

**Fix.** A ridge leaves the model short of the counts, which acts as if more had been observed, so the remedy takes that into the shares. It also holds beside shared slices if all blocks lack the same cells.

| Fitted over observed counts, and the loss, in one run each | Before | With the remedy |
|---|---|---|
| A ridge of 1e-6 | 0.61, 172,184 | 1.00, 172,172 |
| A ridge of 0.01, which rightly shrinks the row | 0.04, 174,524 | 0.06, 174,484 |
| `--grid` splits the hours | 0.60, 172,185 | 0.98, 172,170 |
| `--grid` splits the stations | 0.60, 172,185 | 1.22, 172,197 |

**Why the last is open.** It overshoots to a higher loss, so it is not used there. We guess that is because each block keeps its own columns' sums. A mask on the slice mode was not tried.

**Test.** `tests/cli/test_small_shares.py`, where split stations are expected to fail.
