# A correction of one tap at hh:mm:00 was refused

Status: open.
Cases: none

**Found by** independent testing of the fixes (model-run).

It is fixed for text that is written with seconds, and open for typed times.

**How it showed.** With `--key card,time`, a card had taps at 08:00:00 and 08:00:20. A file of one row that corrected the first was refused as having lost its seconds, by an add and by a fit. e85b66e took it.

**Cause.** A file's precision was judged by its values alone, however few they were.

**Fix.** Fewer than ten times that are written with seconds have them.

**Still open.** The refusal stays for such a row in Parquet or in memory, and where another of the files does lack seconds. A key that has an exact match in a precise file should be no pair. A fit searches its parts one at a time, so that needs one more pass; it was not tried.

**Test.** `test_a_tap_on_the_minute_is_corrected_by_itself` in `tests/cli/test_ordinary_adds.py`, whose typed case is expected to fail.
