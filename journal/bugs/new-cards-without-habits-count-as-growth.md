# New cards without habits count as growth of the old patterns

Status: fixed.
Cases: none

**Found by** a review of this journal (model-run). 3,000 new cards with 4,500 taps that follow the margins make the components grow by 10 to 12%.

**Cause.** Each card's taps are divided by its own likelihood, and one or two taps nearly always suit some pattern better than the margins.

**Tried.** We guessed that the threshold for the margins' pattern was too high, and admitted it always. It took 0.3% of the counts for the planted 9%, and mended 2% of the misfit. The growth stayed at 10 to 12%.
[A share of whole cards](../new-patterns.md#thin-patterns-among-real-trips) does find them, but invents a pattern in nearly every real week.

**Fix.** Components are [compared as any other counts](../sums-in-results.md). The rise that all of them share is listed once, for the whole input, and no component is listed. Their figures still include it, since the taps are real.

**Test.** `tests/cli/test_open_figures.py`.
