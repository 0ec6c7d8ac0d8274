# A closed date's rows were credited to its weekday's other dates

Status: fixed.
Cases: none

**Found by** independent testing of the analysts' figures (model-run).

**How it showed.** One Monday of two was `--closed` and had 40% of its rows. The report said "A Monday has 7,482 more taps (+41%)", and `expected --per-week` gave 25,932 for 18,400. A closed Friday with only Thursday's night gave +16%.

**Cause.** [An earlier fix](closed-and-absent-dates-counted-as-observed.md) took the date out of the calendar, and left its rows in the tensor.

**Fix.** The load records each such date's hours and total. The export turns them into `strays`, a part of each label of time, and adds those to the doubts. `expected --per-week` and `anomalies` take that part out: 18,412 in the case above.
A second fault showed only then. The report scaled a weekday's earlier count by the calendar, but its doubt only by the components' growth.

**Not chosen.** Dropping the rows as they are read would lose real taps, above all where a dataset's closed date gets its file later. Calling the date partial would make `--per-week` refuse a month with a holiday. Neither was built.

**Cost.** The share is spread over stations as all counts of those hours are, so it is an estimate where the date had another mix. `anomalies` shows that weekday's `observed` less the share. With a mode of dates, the report leaves the weekday out.

**Test.** `tests/cli/test_closed_rows.py`. It also covers `expected --per-week`, which wrote 0 for a closed weekday that its note called empty.
