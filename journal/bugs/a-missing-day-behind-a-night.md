# A night's last rows hid a missing day, and a baseline could be of another value

Status: fixed. Cases: none.

**Found by** independent testing (model-run).

With `--since` and `--until`, any row made its date count as present, and a day's file often runs past midnight. Now a date is also refused, until `--closed` names it,
if it has nothing from 05:00 on, and under half of what the date before has. That one must have daytime rows, and 50 rows in all.
So dates without times, night buses and tiny inputs pass, as does a last night that completes the first day.

We cut 2014's bike trips into files at 04:00, and left out each of 358 in turn. Before, 345 went unnoticed; now none does. None of the whole year's 365 dates is refused.
Late daytime rows still hid a missing file, until [named dates were held against the rows](../nearly-empty-dates.md).

`anomalies` took a `--baseline` of counts beside a result of cents, and silently gave it no vote, as if all its days were closed. A baseline of the other kind is now refused. Cents beside dollars are not told apart.

**Tests.** tests/tensor/test_period.py and tests/cli/test_hidden_closures.py.
