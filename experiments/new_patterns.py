"""python -m experiments.new_patterns BIKES: can a new pattern's cards be set apart when changes are counted?

BIKES is as for benchmarks/anomalies.py. See journal/bugs/a-new-pattern-is-credited-to-old-ones.md.
A card is strange if the earlier patterns are worse for its taps than the margins, by some nats a tap.
"""

import sys
from pathlib import Path

import numpy as np
import pandas as pd

from elastic_cp import Result, fit
from tests.cli.travellers import BY_HOUR, taps

NATS = (0.5, 1.0, 1.5)
MODES = ("station", "hour-of-week", "fare")


def strange_shares(result: Result, rows: pd.DataFrame, among: pd.Series) -> list[float]:
    rows = rows.assign(**{"hour-of-week": 24 * rows.time.dt.day_of_week + rows.time.dt.hour})
    patterns, null = np.ones((len(rows), result.rank)), np.ones(len(rows))
    for mode in MODES:
        margin = rows[mode].map(rows[mode].value_counts(normalize=True)).to_numpy()
        own = result.factor(mode).to_pandas().set_index("label").reindex(rows[mode]).to_numpy(float)
        patterns, null = patterns * np.where(np.isnan(own), margin[:, None], own), null * margin
    patterns, cards = 0.97 * patterns + 0.03 * null[:, None], rows.card.to_numpy()
    split = patterns / patterns.sum(axis=1, keepdims=True)
    for _ in range(50):
        joint = patterns * pd.DataFrame(split).groupby(cards).transform("mean").to_numpy()
        split = joint / joint.sum(axis=1, keepdims=True)
    loss = pd.Series(np.log(null / joint.sum(axis=1))).groupby(cards).transform("mean").to_numpy()
    return [round(float((loss > nats)[among.to_numpy()].mean()), 3) for nats in NATS]


def main(bikes: Path) -> None:
    weeks = [pd.read_parquet(bikes / f"{week}.parquet") for week in range(1, 51)]
    shares = [strange_shares(Result(bikes / f"r{n}"), rows, rows.card >= 0) for n, rows in enumerate(weeks)]
    print("real weeks, median and worst:", np.median(shares, axis=0), np.max(shares, axis=0))
    result, usual = fit(taps(), 3, modes=BY_HOUR), taps(seed=1)
    for name, hour in (("at night", 2), ("in the morning peak", 8), ("at noon", 12)):
        new = usual[:1500].assign(card=1000 + np.arange(1500) % 100, station="Stop 00")
        new["time"] = new.time.min().normalize() + pd.to_timedelta(np.arange(1500) % 5 * 24 + hour, "h")
        rows = pd.concat([usual, new], ignore_index=True)
        print(f"new cards {name}:", strange_shares(result, rows, rows.card >= 1000))
        rows["card"] %= 400
        print(f"old cards {name}:", strange_shares(result, rows, rows.index.to_series() >= len(usual)))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
