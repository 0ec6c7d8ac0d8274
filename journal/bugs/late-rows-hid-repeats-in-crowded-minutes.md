# Late rows hid repeats in crowded minutes

Status: fixed.
Cases: none

**Found by** independent testing of the fix (model-run).

**How it showed.** [100 repeats in crowded minutes](repeats-in-crowded-minutes-pass-for-chance.md) passed beside 150 late rows of a station that had been offline: 60,250 rows for 60,150. e85b66e refused them.

**Cause.** Chance excused a file if half of its rows amid stored ones equalled none. Rows of quiet stations made up that half.

**Fix.** The same must also hold of those rows alone that equal a stored row five minutes away. Those are the rows of crowded places.

**Test.** `test_late_rows_of_a_quiet_station_hide_no_repeats`.

**Cost.** True late rows of a few crowded stations among many quiet ones need `--allow-overlap`, as in e85b66e, unless [whole rows tell](distinct-late-rows-were-refused.md). Repeats that are few beside the rows that chance makes equal still pass, as the manual says.
