# One file without seconds let a repeated day into a dataset

Status: fixed.
Cases: datasets-3a, datasets-3b

**Found by** independent testing of datasets (model-run).

**How it showed.** A day came again, and had 800 taps for 400, if it or the file before it lacked seconds.

**Cause.** The new rows were cut to the minute, and then compared with stored seconds. The cut times were also stored.

**Fix.** Rows are stored with all their seconds. The dataset remembers that some file had none, and from then on two rows of one minute are equal if their seconds are, or if either has none.

**Test.** `test_a_repeated_day_is_refused_whichever_file_lacks_seconds` and `test_seconds_are_stored_beside_a_file_that_lacks_them` in `tests/cli/test_add_verdicts.py`.

**What failed.** The first version took two files for copies when all their rows shared minutes, at :10 and at :40. The second test caught it.

**Cost.** An older dataset may have had such a file without recording it, so it is always compared in this way. Seconds that were cut before cannot be brought back.
