"""python experiments/thin_patterns_as_a_mixture.py TRIPS FOLDER: two more estimates of a thin pattern's size.

FOLDER holds the results of free_components_on_trips.py. Both estimates have one parameter for the whole
tensor, where the product's has one for each card: the share of trips, or of whole cards, that follow the
margins. See journal/new-patterns.md.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

from elastic_cp import Result
from experiments.free_components_on_trips import MODES, planted


def shares(result, trips):
    weights = result.weights / result.weights.sum()
    patterns, margins = 1.0, 1.0
    for mode in MODES[1:]:
        rows = result.factor(mode).to_pandas().set_index("label").reindex(trips[mode]).fillna(0).to_numpy()
        rows = rows + 0.5 / result.weights
        patterns, margins = patterns * rows, margins * (rows @ weights)
    ratios, found = np.log(margins / (patterns @ weights)), []
    for unit in (np.arange(len(trips)), pd.factorize(trips["card"])[0]):
        odds, sizes, share = np.exp(np.bincount(unit, ratios).clip(-50, 50)), np.bincount(unit), 0.1
        for _ in range(200):
            chances = share * odds / (share * odds + 1 - share)
            share = chances.mean()
        found.append(f"{100 * chances @ sizes / sizes.sum():5.1f}")
    return " ".join(found)


def main(path, folder):
    year = pd.read_csv(path, parse_dates=["start_time"]).set_axis(["card", "station", "time", "fare"], axis=1)
    year["hour"] = 24 * year["time"].dt.day_of_week + year["time"].dt.hour
    week = (year["time"] - year["time"].min().normalize()).dt.days // 7
    print("% by trip and by card: the next period | with new cards that travel as before | with thin ones")
    for kept in sorted(folder.glob("*/result.json")):
        weeks, start = map(int, kept.parent.name.split("-"))
        now = year[week.between(start + weeks, start + 2 * weeks - 1)][MODES]
        grown = now.sample(frac=0.1, random_state=0).assign(card=lambda own: -own["card"])
        inputs = now, pd.concat([now, grown]), pd.concat([now, next(planted(now, start))[1]])
        print(f"{kept.parent.name:5}", " | ".join(shares(Result(kept.parent), rows) for rows in inputs))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
