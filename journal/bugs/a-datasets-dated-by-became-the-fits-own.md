# A dataset's --dated-by became its fit's own word

Status: fixed.
Cases: none

Found by independent testing of the fix (model-run). A warm start on a dataset that goes by `time` went by the earlier dataset's `service_date`: 5,990 taps for 6,000. Where that column was no mode, the dataset's own file was refused. Another dataset was told to "omit --key", which nobody gave.

**Cause.** A result did not record whose word an option was. And files could be dated only by a mode.

**Fix.** The option `borrowed` names those of `--dated-by`, `--key` and `--timezone` that came from a dataset. Another dataset replaces them, and input without the column of dates goes by its own. Files can be dated by a column that is no mode, as datasets can.
Dropping the column for files would have been less work, but `verify` would then read other rows than the fit did.

**What went wrong.** The first version called every date of the period missing, since no mode told the days. The reader now notes them.

**Tests.** `tests/cli/test_words_of_datasets.py`.

**Cost.** One more column is parsed in such fits, which were refused before. It was not timed.
