"""How often the rule of a tenth refuses real weeks, and what sparing a date that has a file of its own does.

    python experiments/nearly_empty_dates.py TRIPS.csv COLUMN_OF_TIMES

Each window is judged whole, and with its last Wednesday's delivery missing while 1% of all rows come a day
late. See journal/nearly-empty-dates.md.
"""

import sys
from datetime import date

import numpy as np
import pandas as pd

from elastic_cp.tensor.days.calendar import DAYTIME, Day, date_of, day_of
from elastic_cp.tensor.days.closed_dates import nearly_empty_days
from elastic_cp.tensor.source import InputOptions, Seen

LAYOUTS = {
    "a file for each delivery": lambda rows: rows.delivered,
    "a partition for each date": lambda rows: rows.day,
    "one file": lambda rows: 0 * rows.day,
}


def refused(rows, first, last):
    days = tuple((day, Day(DAYTIME, count, count)) for day, count in rows.groupby("day").size().items())
    options = InputOptions(since=date_of(first), until=date_of(last), reader_edition=7)
    return {*nearly_empty_days(days, options, Seen())[0]} | {*range(first, last + 1)} - {*rows.day}


def spared(rows, files):
    """The dates whose rows are not all in files that mostly have later days."""
    usual = rows.day.groupby(files).transform("median")
    return {*rows.day[rows.day >= usual]}


def main(path, column):
    days = pd.to_datetime(pd.read_csv(path)[column]).dt.date.map(day_of)
    trips = pd.DataFrame(
        {"day": days, "delivered": days + (np.random.default_rng(0).random(len(days)) < 0.01)}
    )
    mondays = [day for day in range(days.min(), days.max()) if date.weekday(date_of(day)) == 0]
    for length in (56, 7):
        windows = [(first, first + length - 1) for first in mondays if first + length - 1 <= days.max()]
        false, found, dates = (
            dict.fromkeys(["no sparing", *LAYOUTS], 0),
            dict.fromkeys(["no sparing", *LAYOUTS], 0),
            set(),
        )
        for first, last in windows:
            whole, wednesday = trips[trips.day.between(first, last)], last - 4
            lacking = whole[whole.delivered != wednesday]
            of_whole, of_lacking = refused(whole, first, last), refused(lacking, first, last)
            dates |= of_whole
            for name in false:
                layout = LAYOUTS.get(name)
                false[name] += bool(of_whole - (spared(whole, layout(whole)) if layout else set()))
                found[name] += wednesday in of_lacking - (
                    spared(lacking, layout(lacking)) if layout else set()
                )
        print(f"{len(windows)} windows of {length} days; refused for", *map(date_of, sorted(dates)))
        for name in false:
            print(f"  {name}: {false[name]} whole ones refused, {found[name]} missing Wednesdays found")


if __name__ == "__main__":
    main(*sys.argv[1:])
