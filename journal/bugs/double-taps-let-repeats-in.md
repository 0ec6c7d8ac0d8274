# Double taps switched off the check for repeats

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** Ten of 5,008 rows were second taps in the same minute. A second export of that day, with another time of loading in each row, counted twice. So did 100 of yesterday's rows in a feed without ids. e85b66e refused both.

**Cause.** [The exception for datasets without cards](late-rows-without-cards-were-taken-for-repeats.md) excused any number of repeats once 0.1% of a file's own rows were equal.

**Fix.** Chance is measured. Where new rows equal stored ones, they are compared again with their times moved by five minutes within their quarter of an hour. Chance survives that, and repeats do not. A file goes on to the verdict of a fit only if it has at most twice the count by chance, plus five deviations. Even then, one that has exactly another's rows is refused.
The factor of two is an allowance for bursts, and was not fitted to real taps. Times that are rounded to quarters show no chance, so such late rows need `--allow-overlap`, as in e85b66e.

**Not taken.** The equals within each file cannot predict those between two, since double taps are no chance.

**Tests.** `test_double_taps_excuse...` in `tests/cli/test_untidy_feeds.py`.

**Cost.** One more comparison, only in steps that found rows equal to stored ones. It was not timed.
