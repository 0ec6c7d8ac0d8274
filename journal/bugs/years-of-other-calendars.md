# Thai and Iranian years were taken as Gregorian

**Found** by a model-run test of 94699a4e: case public-17. Monday's taps of `2568-03-10` landed on another weekday, with status 0.

**The cause.** Every year from 2 to 9998 passed.

**The fix.** A file is refused if most of its sampled dates have a year that the Taiwanese, Iranian, Islamic or Thai calendar has around the present. A fit that takes only the hour is not refused.

**Not chosen.** Refusing every implausible year would stop an unattended add for one file of a gate whose clock was reset to 1601 or 1900. The Ethiopian and Nepali years look Gregorian, so no program can tell them.

**Tests.** `test_the_years_of_other_calendars_are_refused` and `test_a_few_broken_clocks_are_no_other_calendar` in `tests/tensor/test_timestamps.py`
