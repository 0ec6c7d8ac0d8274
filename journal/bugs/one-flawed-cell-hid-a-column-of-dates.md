# One flawed cell turned off the comparison of dates

Status: fixed.
Cases: none

Found by independent testing of the fix (model-run). With one `0000-00-00 00:00:00` among 12,000 times, a period went by the day of issue unasked: 2,844 taps for 6,000.

**Cause.** An error in any cell made the whole batch count as without dates.

**Fix.** The error names all the cells with that flaw, and the rest are read again.

**Tests.** `tests/cli/test_words_of_datasets.py`.

**Cost.** A batch is parsed once more for each kind of flaw. It was not timed.
