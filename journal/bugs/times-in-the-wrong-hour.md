# Times were moved to another hour or day by the way that their format was matched

Status: fixed.
Cases: input-2, input-8, input-19 (the literal Z)

Found by independent testing of the readers (model-run). Under `%H%M`, the integer 345 was 34:05, on the next day: 526 of 5,248 taps moved. `--date-order mdy` was ignored for `03.04.2025`. A format that ended in `Z` took it for a letter, so `--timezone` had no effect.

**Causes.** Every numeric directive took one or two digits, greedily, and `%H` goes to 47. Points always meant the day first. Only `%z` made a zone.

**Fix.** Where numbers touch, all but the first have their full width, so there is one way to part them, and it is the way of an integer that has lost its leading zeros. `145` is 01:45, where `strptime` says 14:05, and `5` is 00:05.
Anything else does not fit. An order that the user states holds for points too. A format that ends in `Z`, `UTC` or an offset has that zone, and so needs `--timezone`, as ISO times do.

**Test.** `tests/tensor/test_right_hour.py`, with every minute of 26 hours.

**The fix moved other hours.** A second independent test (model-run) used `%Y-%m-%d_%H-00-00`, as in file names. Its `-00` was taken for UTC, so `--timezone` was demanded and then moved 8 to 3.
A dash now begins an offset only where it cannot part the clock's fields: after a clock with colons, whole seconds that touch, a fraction or a space; or, with four digits, after the minutes.
Test: `test_a_dash_within_a_clock_begins_no_offset` in `tests/tensor/test_ordinary_tables.py`.

**That rule lost western offsets.** A third independent test (model-run) got hour 8 for 13 under `%Y%m%dT%H%M-05`; `%H-0500` and `%H-05:00` lost theirs too. The rule looked only at what came before the dash.
Now `-01` to `-12` begin an offset after any clock, except in `%H-05` and `%H-%M-05`. Those may be minutes or seconds, and are refused with both ways to say which. Tests: `tests/tensor/test_near_misses.py`.

**The fix for points made a new fault.** Independent testing of the clients and connectors (model-run): a week with `3/17/2025` handed its found order to the next as if `--date-order mdy` had been said, so `07.04.2025` became 4 July, and `verify` agreed.
The options now record that an order was only found (`found_date_order`), through any number of warm starts. An earlier release's order counts as found, since points meant the day first then. Test: `tests/cli/test_inherited_date_order.py`.

**And it refused stored jobs.** Independent testing of the operator's tools (model-run): one of three calls judged `--time-format` by today's rules whatever the edition, so a job or result of b34adea with `%H-05` was refused. Test: `tests/tensor/test_next_forms.py`.
