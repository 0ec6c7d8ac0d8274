# Sound fits were stopped

Status: fixed. No release had it.
Cases: none

**Found by** a model-run test of [two new doubts](two-kinds-of-rest-passed-for-convergence.md), and by auditing the fits that they stopped.

## Components that cancel

Three kinds of fit ended as `stopped`, with status 3, though they were at rest.

- **A fit of 0.996, on 64 blocks but not on 2.** Each block judged its own slices, and one had only quiet ones. Now the blocks report their squares, and the controller judges the sum.
- **Plain least squares,** with all modes but one fixed. That has an optimum, as a whole matrix has, so neither is doubted.
- **Real trips at ordinary ranks.** The exemption began at 80% of the squares, and now begins at half.

These `gaussian` fits had a ratio over 10, at ranks 12 to 24, in one process. The audit allows a gain of 25% on any group.

| Table | Squares explained | Fits | Failed the audit | The worst group's gain |
|---|---|---|---|---|
| Bay Area bike trips, by bike or date, station and hour | 74 to 80% | 26, of 30 | 0 | 14% |
| Random values on power-law labels, 600 × 100 × 60 | 24 to 44% | 40 | 2 | 31% |
| The same, sparser, 1,500 × 800 × 500 | Not recorded | 19 | 3 | 430% |

So the line is drawn from measurements, and is no proof. `huber` shares it, and was not audited between 50% and 80%.

**What failed: running the audit's passes first.** The last row's fits were made to go on for 200 passes and to rest again. Two of the 19 still failed, with 80% and 468%. So that would bring back the false "converged", at two to three times the passes.

**Below half,** most fits that were stopped would have passed the audit, and nothing that we measured tells them from the others. They now [audit themselves, and end on the rest that was audited](../auditing-a-rest.md).

## The default grid

A table of 252 cells and 3 million rows, with a hub, was split 4 × 2 × 1 on 8 nodes. Its patterns were faint, so it was stopped and told to omit a `--grid` that it did not have.

The grid weighed the blocks by their rows, though a pass visits cells. Where the whole tensor has at most 250,000 cells, a block may now have 16 million rows before a slice is split. That costs a less even load, which was not timed. Beyond that the doubt remains, and its advice now fits a default grid too.

**Tests.** The last three of `tests/model/test_gaussian.py`, and `test_a_table_of_few_cells_keeps_its_slices_whole_beside_a_hub`.
