"""Weeks of taps with the same rates, and the ways in which a part of one goes unobserved."""

import re
from typing import NamedTuple

import numpy as np
import pandas as pd

from tests.client.test_report import what_changed

MODES = ["card", "station", "time:hour-of-week", "fare"]
MONDAY = pd.Timestamp("2025-03-03")
STATIONS = np.array([f"Stop {number:02}" for number in range(18)])


def at(day, hour=0):
    return MONDAY + pd.Timedelta(days=day, hours=hour)


def period(first_day, days=7):
    return {"since": at(first_day).date(), "until": at(first_day + days - 1).date()}


def week(number, seed=0, cards=1500):
    """Three groups of cards. Each has six stations, of which the first is busiest, its hours and its fare."""
    random = np.random.default_rng([seed, number])
    card = random.integers(cards, size=(count := random.poisson(30 * cards)))
    hour = random.normal(np.array([8.5, 13.5, 18.5])[card % 3], 2.5) % 24
    hour = np.where(random.random(count) < 0.07, random.uniform(0, 24, count), hour)
    seconds = (7 * number + random.integers(7, size=count)) * 86400 + (hour * 3600).astype(int)
    columns = {
        "card": np.char.add("C", card.astype(str)),
        "station": STATIONS[3 * random.choice(6, count, p=[0.4, 0.2, 0.1, 0.1, 0.1, 0.1]) + card % 3],
        "time": MONDAY + pd.to_timedelta(seconds, unit="s"),
        "fare": np.array(["pass", "single", "student"])[
            (card + random.choice(3, count, p=[0.8, 0.1, 0.1])) % 3
        ],
    }
    return pd.DataFrame(columns)


class Outage(NamedTuple):
    station: str | None
    start: pd.Timestamp
    end: pd.Timestamp

    def taken_from(self, taps):
        is_there = (taps.station == self.station) | (self.station is None)
        return taps[~(is_there & (taps.time >= self.start) & (taps.time < self.end))].reset_index(drop=True)

    @property
    def listed(self):
        return [{"station": self.station, "start": str(self.start), "end": str(self.end)}]


def listed_changes(result):
    """The headings of the report's lists, and a change of over 4% in the total of like calendars."""
    text = what_changed(result)
    headings = re.findall(
        "<h4>(.*?)</h4>", result.report().read_text().split("What changed")[1].split("Overview")[0]
    )
    totals = re.findall(r"input has [^.]*?\(([-+][\d.]+)%\)", text) * ("calendars differ" not in text)
    return headings + [each for each in totals if abs(float(each)) > 4] + re.findall("fit none of the", text)
