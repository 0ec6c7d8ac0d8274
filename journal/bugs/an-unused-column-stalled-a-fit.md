# An unused column made a fit take 3 ms a row

Status: fixed.
Cases: none

Found by independent testing of the fix (model-run). `ingested_at` was ISO in one file and Unix time in the next. [A period compares such a column](a-fits-only-dated-mode-tells-the-date.md), and 12,000 rows took 38 s.

**Cause.** Each distinct cell went through `strptime` 91 times before the error was swallowed.

**Fix.** A pattern first tells whether a text can fit any of the formats. A batch is not compared if none of 100 cells across it is a time.

**Tests.** `tests/cli/test_words_of_datasets.py` checks that such texts never reach `strptime`, and that every format is still read.

**Cost.** Those 100 cells are parsed twice. A few times among a batch of other text may go unseen.
