"""The guards against a mistyped drop, as pure functions of the rows by day.

Rules:
- A date after the last day is refused, since no row would be left and no later add would store one.
- A drop of over half of the days, and of more than a week's, needs `--yes`. The days that the same add brings
  count towards the whole, so a weekly job that has missed some weeks needs no word.
- The first date to keep goes back only for an add with `--refill`.
"""

from collections.abc import Collection, Mapping
from datetime import date

from elastic_cp.errors import InputError, LargeDrop
from elastic_cp.tensor.days.calendar import date_of, day_of

UNCONFIRMED_DAYS = 7
"""So many days may always be dropped without `--yes`."""
CONFIRM = "Nothing was changed. If that is meant, say --yes"
"""Ends each message of a `LargeDrop`. A job's failure is only text, so its client knows one by this."""


def days_before(rows_by_day: Mapping[int, int], before: date) -> dict[int, int]:
    """The days with rows that a drop takes."""
    return {day: rows for day, rows in rows_by_day.items() if rows > 0 and day < day_of(before)}


def check(
    name: str, before: date, stored: Mapping[int, int], added: Collection[int] = (), *, yes: bool
) -> None:
    """Refuses a drop that looks like a slip. `stored` has rows by day, and `added` the same add's days."""
    days, lost = {*added, *(day for day, rows in stored.items() if rows > 0)}, days_before(stored, before)
    if not (kept := sum(day >= day_of(before) for day in days)):
        last = f"its last day, {date_of(max(days))}" if days else "every row, since it has none"
        raise InputError(
            f"dataset {name} was not changed: {before} is after {last}, so a drop before it would leave "
            "nothing. Check the date. A refresh's weeks end last Sunday, unless you say --until. "
            "To remove every row, use `elastic-cp dataset delete`"
        )
    if len(lost) > max(UNCONFIRMED_DAYS, kept) and not yes:
        raise LargeDrop(
            f"a drop before {before} takes {len(lost):,} days and {sum(lost.values()):,} rows from dataset "
            f"{name}, and leaves {kept:,} days. {CONFIRM}"
        )


def check_open(name: str, before: date, days: Collection[int]) -> None:
    """Refuses an add after which all `days`, stored and new, would lie before an earlier drop's date."""
    if days and max(days) < day_of(before):
        raise InputError(
            f"dataset {name} was dropped before {before}, so it has no rows, and would store none of these. "
            "If that date was mistyped, add all its files again with --refill DATE, the first date to keep"
        )
