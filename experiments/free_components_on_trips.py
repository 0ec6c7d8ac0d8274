"""python -m experiments.free_components_on_trips TRIPS FOLDER [FIRST]: finds planted patterns.

TRIPS is a CSV of a year's real trips: a bike, a station, `start_time` and a kind of user. Results are kept in
FOLDER. From week FIRST on, every sixth period is divided among the patterns of the one before it: as it was,
with a closure or a holiday, and with a planted pattern of a tenth of its trips. The error is the share of all
trips that the planted ones move into or out of the earlier patterns.
"""

import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd

from elastic_cp import Result, fit
from elastic_cp.model.block import Array, Block
from elastic_cp.model.training.assign_replica import UNKNOWN
from elastic_cp.model.training.slice_rows import expected_counts
from experiments.free_components import with_new_patterns

MODES = ["card", "station", "hour", "fare"]


def divided(result: Result, trips: pd.DataFrame) -> tuple[Array, Array]:
    """The counts of the earlier patterns, without and with free components."""
    cells = trips.groupby(MODES).size()
    codes, labels = zip(
        *(pd.factorize(cells.index.get_level_values(m), sort=True) for m in MODES), strict=True
    )
    starts, indices = np.append(0, np.bincount(codes[0]).cumsum()), np.column_stack(codes[1:])
    block = Block(tuple(map(len, labels)), 0, starts, indices.astype(np.uint16), cells.to_numpy(np.float32))
    rows = [
        result.factor(mode).to_pandas().set_index("label").reindex(own).to_numpy(np.float32)
        for mode, own in zip(MODES[1:], labels[1:], strict=True)
    ]
    margins, plain = [np.bincount(own, cells) for own in codes[1:]], [np.fmax(own, UNKNOWN) for own in rows]
    more = with_new_patterns(block, cells.mean(), rows, margins, result.weights, 1)
    first, second = (
        expected_counts(block, own, np.ones(own[0].shape[1])).sum(axis=0)[: result.rank]
        for own in (plain, more or plain)
    )
    return first, second


def planted(trips: pd.DataFrame, seed: int) -> Iterator[tuple[str, pd.DataFrame]]:
    random, count = np.random.default_rng(seed), len(trips) // 10
    thin = pd.DataFrame({mode: random.choice(trips[mode], count) for mode in MODES})
    yield "thin, new cards", thin.assign(card=-thin["card"])
    few = thin.assign(station=random.choice(thin["station"][:6], count))
    for name, hour in (("night", 1), ("peak", 7), ("noon", 11)):
        own = few.assign(hour=24 * random.integers(5, size=count) + hour + random.integers(3, size=count))
        yield f"{name}, old cards", own
        yield f"{name}, new cards", own.assign(card=-1 - own["card"] % 60)


def main(path: Path, folder: Path, first: int = 0) -> None:
    year = pd.read_csv(path, parse_dates=["start_time"]).set_axis(["card", "station", "time", "fare"], axis=1)
    year["hour"] = 24 * year["time"].dt.day_of_week + year["time"].dt.hour
    week = (year["time"] - year["time"].min().normalize()).dt.days // 7
    for weeks, rank in ((1, 4), (4, 10)):
        found: dict[str, list[list[float]]] = defaultdict(list)
        for start in range(first, 53 - 2 * weeks, 6):
            before, now = (year[week.between(n, n + weeks - 1)][MODES] for n in (start, start + weeks))
            out = folder / f"{weeks}-{start}"
            result = Result(out) if out.exists() else fit(before, rank, out, modes=MODES, nodes=1)
            for name, rows in {
                "same input": before,
                "next period": now,
                "hub closed": now[now["station"] != now["station"].mode()[0]],
                "holiday": now[(now["hour"] >= 24) | (now.index % 5 == 0)],
            }.items():
                found[name].append([0, 1 - divided(result, rows)[1].sum() / len(rows)])
            truths = divided(result, now)
            for name, new in planted(now, start):
                pairs = zip(divided(result, pd.concat([now, new])), truths, strict=True)
                found[name].append([np.abs(own - truth).sum() / len(now) for own, truth in pairs])
        print(f"{weeks} weeks at rank {rank}: the median error without free components, and each with them")
        for name, errors in found.items():
            without, beside = 100 * np.transpose(errors)
            print(f"  {name:18}{np.median(without):5.1f}% |", *(f"{abs(each):4.1f}" for each in beside))


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]), *map(int, sys.argv[3:]))
