# The user names the period

**The problem.** To compare two periods, each weekday's dates are counted. A thin date at an end is a holiday, which counts, or stray rows, which do not, and both have the same rows.
[Five rounds of rules](bugs/the-calendar-was-reported-as-a-change.md) chose between them by four shares of a day, and by whether whole weeks or months would result. Each round met a new calendar.
And a week without Sunday's file fitted in silence, even with `--until` on that Sunday.

**The choice.** `tensor/days/period.py` never chooses. Between named ends every date with rows is a day. At another end, a date with under half of its weekday's usual amount is partial, and the page asks for the period.
With both ends named, a date without rows is refused until `--closed` names it.

Periods from each day of 2014's bike trips, without names, as right / not compared / counted wrongly:

| Days | Planted | The old rules | Now |
|---|---|---|---|
| 7 | | 356 / 0 / 0 | 356 / 0 / 0 |
| 10 | | 333 / 20 / 0 | 325 / 28 / 0 |
| 14 | | 348 / 1 / 0 | 322 / 27 / 0 |
| 30 | | 319 / 14 / 0 | 300 / 33 / 0 |
| 14 | A first day of 3% | 20 / 16 / 313 | 0 / 349 / 0 |
| 7 | Late rows of 10% | 333 / 22 / 1 | 0 / 352 / 4 |
| 7 | Of 25% and 30% | 6 / 342 / 8 | 0 / 343 / 13 |
| 30 | Of 30% | 3 / 316 / 14 | 0 / 331 / 2 |

So 8 to 10% of real periods of over a week now need their names, and so does any export with late rows. Unnamed late rows still count as a day where they are half of their weekday's other dates, as beside a holiday.

**What stayed, and why.**

| Part | Without it |
|---|---|
| Bounds on each weekday's dates | Three stray rows would withhold every change, or else bias all of them. The bounds choose nothing. |
| Cuts, by the hours that an end lacks | An export that ends at 18:00 has well over half a day. |
| Holding a weekday's only date against the other period | Every week with short Sunday service would need names. |
| A last night that completes the first day | So would every week of service days. |

**Wrong guesses.** The first form joined any last date that lay whole weeks after the first, and so took a row from 500 weeks later for the first day's night. It must follow a date with rows.
A list of single dates for `--closed` would have made a year of working days 104 dates to type, so it takes weekdays and ranges, and the refusal prints them.
A closed date that has rows is a day like any other. Counting it as none would misjudge a standing list of holidays with reduced service.

**Limit.** A missing file is not noticed if other files have daytime rows of its date. [The last night's](bugs/a-missing-day-behind-a-night.md) no longer hide it. The exporter's manifest shows that.

## Cases that the manual leaves out

- In less than a week, first dates are also partial if they together have under half of every other's rows, unless the period is Monday to Friday or Saturday.
- A closed date counts as no day, unless it has half of a usual day's rows. Any rows that it has are fitted. `anomalies` and `expected --per-week` take their share out, and the report and `changes` leave the date out.
