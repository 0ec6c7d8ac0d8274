"""Raw taps of any period, from planted patterns: weekday mornings, weekday evenings and weekend middays."""

import html
import re

import numpy as np
import pandas as pd

MONDAY = pd.Timestamp("2025-03-03")
BY_HOUR = ["card", "station", "time:hour-of-week", "fare"]
STATIONS = np.array([f"Stop {number:02d}" for number in range(20)])


def taps(first=MONDAY, days=7, seed=0, scale=1.0):
    fixed, random = np.random.default_rng(99), np.random.default_rng(seed)
    dates, parts = pd.date_range(first, periods=days), []
    is_working = dates.day_of_week < 5
    for peak, working, resting in ((8, 1, 0.1), (17, 1, 0.1), (13, 0.1, 1.5)):
        hours = np.exp(-0.5 * ((np.arange(24) - peak) / 2.5) ** 2) + 0.02
        rates = np.outer(np.where(is_working, working, resting), 2500 * scale * hours / hours.sum())
        hour = np.repeat(np.arange(rates.size), random.poisson(rates).ravel())
        columns = {
            name: random.choice(labels, len(hour), p=fixed.dirichlet(np.full(len(labels), evenness)))
            for name, labels, evenness in (("card", 400, 0.4), ("station", STATIONS, 2), ("fare", 3, 3))
            for labels in [np.arange(labels) if isinstance(labels, int) else labels]
        }
        seconds = 3600 * hour + random.integers(3600, size=len(hour))
        parts.append(pd.DataFrame({**columns, "time": dates[0] + pd.to_timedelta(seconds, "s")}))
    return pd.concat(parts, ignore_index=True)


def later(rows, weeks=1):
    return rows.assign(time=rows["time"] + pd.Timedelta(weeks=weeks))


def text_of(result, **options):
    page = re.sub(r"(?s)<style.*?</style>|<svg.*?</svg>", "", result.report(**options).read_text())
    return " ".join(html.unescape(re.sub(r"<[^>]+>", "", page)).split())


def what_changed(result):
    return text_of(result).split("What changed")[1].split("Fit to its own input")[0]
