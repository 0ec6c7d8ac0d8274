# A reversed amount failed a check

Status: fixed. No release had it.
Cases: none

**Found by** a model-run test of the checks at run time. Among small amounts, one of 16 digits and its reversal made the export fail: "the total of the result's sums should be 3,006.94, and not 3,007.0".

**Cause.** The tolerance was a share of the cells' sizes, in which the pair had cancelled. But the sums are added from the rows, in another order, and are rounded by the rows' sizes.

**Fix.** Opening a block adds up the negative rows wherever it sums a cell. The layout keeps twice that (`cancelled`), and the tolerance counts it. The rows' sizes by day were at hand, but an input without dates has none.

**Test.** `test_a_vast_amount_and_its_reversal_raise_no_alarm`.
