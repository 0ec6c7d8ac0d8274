# A first refresh did not give its dataset all its options

**Found** by a model-run test of 94699a4e: cases datasets-3 and datasets-7. With `--day-starts`, the dataset went by midnight for good. With `--dated-by` on a column that was no mode, the refresh was refused.

**The cause.** `divided` has lists of the options that an add gets, and nothing held them complete.

**The fix.** A first add gets `--day-starts` and `--value-is`, takes the calendar from a warm start, and stores the column that dates the rows. A test fails until each option of the input is given to a first add, or listed as the fit's.

**What stays.** A dataset that was begun so goes by midnight. Its fits are right if they say `--day-starts`.

**Tests.** The last three of `tests/cli/test_refresh.py`
