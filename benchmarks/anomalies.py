"""python benchmarks/anomalies.py FOLDER FIRST LAST [SEED]: counts planted outages that are found.

FOLDER has `<n>.parquet`, with the columns card, station, time and fare, and its result `r<n>`.
Each week is judged against the one before it, and against the four before it.
"""

import sys
import warnings
from collections import Counter
from pathlib import Path

import numpy as np
import pandas as pd

from elastic_cp import anomalies

BY = ["station", "weekday"]
LEAST_TRIPS = 30


def main(folder: Path, first: int, last: int, seed: int = 0) -> None:
    warnings.simplefilter("ignore")
    for earlier in (1, 4):
        random, counts, days = np.random.default_rng(seed), Counter[str](), []
        for week in range(first, last + 1):
            trips = pd.read_parquet(folder / f"{week}.parquet")
            weekday, monday = trips.time.dt.day_of_week, trips.time.min().normalize()
            result, *others = (folder / f"r{week - back}" for back in range(1, earlier + 1))
            options = {"baselines": others} if others else {}
            listed = [each.labels for each in anomalies(result, trips, BY, **options)]
            whole = sorted(each["weekday"] for each in listed if each.get("station") is None)
            days += [f"{monday + pd.Timedelta(days=day):%m-%d}" for day in whole]
            counts["cells in the weeks as they were"] += len(listed) - len(whole)

            cut = trips[trips.time < monday + pd.Timedelta(hours=random.uniform(56, 112))]
            counts["listed in part-weeks"] += len(anomalies(result, cut, BY, **options))
            sizes = trips.groupby([trips.station, weekday]).size()
            for day, stations in sizes[sizes >= LEAST_TRIPS].groupby(level=1):
                station = stations.index[random.integers(len(stations))][0]
                rest = trips[(trips.station != station) | (weekday != day)]
                found = [each.labels for each in anomalies(result, rest, BY, **options)]
                counts["outages"] += 1
                counts["found"] += {"station": station, "weekday": day} in found
        print(f"{earlier} earlier: {dict(counts)}; whole days: {' '.join(days)}", flush=True)


if __name__ == "__main__":
    main(Path(sys.argv[1]), *map(int, sys.argv[2:]))
