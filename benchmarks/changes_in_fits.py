"""python -m benchmarks.changes_in_fits CASE... [--data FOLDER] [--seed N] [--trials N]: calibrates reports.

Each case runs the weekly job on a local cluster, and asks each result what its report does: the total,
stations, fares, components, weekdays, hours and patterns. benchmarks/changes.py tries many more weeks without
fits. `real` needs the FOLDER, and the other cases generate their taps.
"""

import argparse
import datetime
import tempfile
import warnings
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd

from benchmarks.changes import PLANTED_CHANGE, PLANTED_SIZE, Tally
from elastic_cp import Cluster, Result, fit, generate, generate_raw
from elastic_cp.client.results.counts import counted

MONDAY = pd.Timestamp("2025-03-03")
MODES = ["card", "station", "time:hour-of-week", "fare"]
PATTERNS, STATIONS, CARDS, TAPS = 6, 60, 8000, 150_000
WINDOW = 8
TROUBLES = ("nothing", "outages", "closed days", "filters", "late rows", "erasures", "new cards")

Tallies = defaultdict[str, Tally]


class Network:
    """Uneven cards, stations and patterns. Pattern 0, station 0 and fare 0 have about 20,000 taps a week."""

    def __init__(self, seed: int) -> None:
        random, share = np.random.default_rng(seed), PLANTED_SIZE / TAPS

        def rows(weights: np.ndarray) -> np.ndarray:
            rest = weights / weights.sum(axis=-1, keepdims=True) * (1 - share)
            return np.concatenate([np.full((*rest.shape[:-1], 1), share), rest], axis=-1)

        self.seed, self.weights = seed, rows(random.gamma(4, size=PATTERNS - 1))
        self.stations = rows(random.gamma(0.5, size=(PATTERNS, STATIONS - 1)) / np.arange(1, STATIONS))
        self.fares = rows(random.gamma(1, size=(PATTERNS, 3)))
        peaks = np.exp(-0.5 * ((np.arange(24) - random.uniform(7, 20, (PATTERNS, 1))) / 2) ** 2) + 0.02
        days = np.where(np.arange(7) < 5, 1, random.choice([0.2, 0.6, 1.3], (PATTERNS, 1)))
        self.hours = (days[..., None] * peaks[:, None]).reshape(PATTERNS, -1)
        self.cards = random.dirichlet(np.full(PATTERNS, 0.2), CARDS).T * random.lognormal(0, 0.7, CARDS)

    def week(self, number: int, churn: int = 10) -> pd.DataFrame:
        """One card in so many is replaced each week."""
        random, parts = np.random.default_rng([self.seed, number]), []
        for pattern, count in enumerate(random.poisson(TAPS * self.weights)):
            card, station, hour, fare = (
                random.choice(len(own), count, p=own / own.sum())
                for own in (each[pattern] for each in (self.cards, self.stations, self.hours, self.fares))
            )
            seconds = (168 * number + hour) * 3600 + random.integers(3600, size=count)
            columns = {"card": card + CARDS * ((number + card) // churn), "station": station, "fare": fare}
            time = MONDAY + pd.to_timedelta(seconds, "s")
            parts.append(pd.DataFrame({**columns, "time": time, "pattern": pattern}))
        return pd.concat(parts, ignore_index=True)


def day(number: int) -> datetime.date:
    return (MONDAY + pd.Timedelta(days=number)).date()


def weeks_to(last: int, length: int) -> dict[str, datetime.date]:
    return {"since": day(7 * (last + 1 - length)), "until": day(7 * last + 6)}


def add_report(tally: Tally, result: Result) -> None:
    found, summary = counted(result), result.summary
    tables = {by: found.compared(by) for by in (*found.modes, "component", "weekday", "hour")}
    said = {by: own.listed.any() or own.total.listed for by, own in tables.items()}
    said |= {"another pattern": summary.changed_components, "a new pattern": summary.unexplained}
    tally.unchanged(*tables.values(), more=any(said.values()))
    if any(said.values()):
        print(
            f"listed in the week to {summary.dates[-1]}:", *(name for name in said if said[name]), flush=True
        )


def unchanged(cluster: Cluster, seed: int, trials: int, tallies: Tallies) -> None:
    """Each week is added to a dataset, and fitted both in a window of eight weeks and alone."""
    for number, trouble in enumerate(TROUBLES):
        network, random = Network(seed + number), np.random.default_rng([seed, number])
        dataset, results = cluster.dataset(name := f"taps{number}"), dict[int, Result]()
        late, closed = None, list[datetime.date]()
        for week in range(WINDOW + trials):
            taps, listed = (
                network.week(week, 3 if trouble == "new cards" else 10).drop(columns="pattern"),
                None,
            )
            if trouble == "outages":
                starts = [
                    MONDAY + pd.Timedelta(weeks=week, hours=int(own)) for own in random.integers(140, size=4)
                ]
                ends = [start + pd.Timedelta(hours=int(random.integers(2, 28))) for start in starts]
                listed = pd.DataFrame({"station": random.integers(8, size=4), "start": starts, "end": ends})
                for station, start, end in listed.itertuples(index=False):
                    taps = taps[(taps.station != station) | ~taps.time.between(start, end, "left")]
            if trouble == "closed days" and week % 2:
                closed.append(day(7 * week + int(random.integers(7))))
                taps = taps[taps.time.dt.date != closed[-1]]
            if trouble == "late rows":  # Of each day's taps, 2% come a day later.
                is_late = (taps.time.dt.day_of_week == 6) & (random.random(len(taps)) < 0.02)
                taps, late = pd.concat([late, taps[~is_late]]), taps[is_late]
            dataset.add(taps, modes=["card", "station", "time", "fare"], unknown=listed, no_key=True)
            if trouble == "erasures" and week:
                dataset.erase({"card": random.choice(taps.card.unique(), 100).tolist()})
            options = {"where": "fare!=2"} if trouble == "filters" else {}
            for length in (WINDOW, 1) if week >= WINDOW - 1 else ():
                period = weeks_to(week, length)
                shut = [own for own in closed if own >= period["since"]]
                start = (
                    {"warm_start": results[length]}
                    if length in results
                    else {"rank": PATTERNS, "modes": MODES}
                )
                data = f"dataset:{name}"
                results[length] = fit(data, cluster=cluster, closed=shut, **start, **period, **options)
                if week >= WINDOW:
                    add_report(tallies[f"{trouble}, windows of {length}"], results[length])
                    add_report(tallies[f"all unchanged, windows of {length}"], results[length])
        dataset.delete()


def planted(cluster: Cluster, seed: int, trials: int, tallies: Tallies) -> None:
    for trial in range(trials):
        network, random = Network(seed + trial), np.random.default_rng([seed, trial])
        weeks = [network.week(week) for week in range(WINDOW + 1)]
        first = fit(pd.concat(weeks[:-1]), PATTERNS, modes=MODES, cluster=cluster, allow_overlap=True)
        stations = first.matrix("station")[np.argsort(first.labels("station").to_numpy())]
        truth = network.stations[0, 1 : len(stations)]
        component = int(np.abs(stations[1:] - truth[:, None]).sum(axis=0).argmin())
        for column, by, label in (
            ("station", "station", "0"),
            ("fare", "fare", "0"),
            ("pattern", "component", component),
        ):
            change, last = random.choice([-PLANTED_CHANGE, PLANTED_CHANGE]), weeks[-1]
            if change < 0:
                last = last[(last[column] != 0) | (random.random(len(last)) >= -change)]
            else:  # From another draw of the same week.
                more = (
                    network.week(WINDOW + 10).query(f"{column} == 0").sample(frac=change, random_state=random)
                )
                last = pd.concat(
                    [last, more.assign(time=more.time - pd.Timedelta(weeks=10), card=more.card - CARDS)]
                )
            result = fit(
                pd.concat([*weeks[1:-1], last]), warm_start=first, cluster=cluster, allow_overlap=True
            )
            tallies[f"a {by} moves by 15%"].planted(counted(result).compared(by), label, change)


def overlapping(cluster: Cluster, seed: int, trials: int, tallies: Tallies) -> None:
    """`generate --raw` has 24 patterns that overlap, so no component of these ranks is one of them.

    The fall takes 30% of the largest component, as the earlier fit divides each cell.
    """
    for trial in range(trials):
        with tempfile.TemporaryDirectory() as folder:
            files = generate_raw(Path(folder, "taps"), 10_000, 60, weeks=2, seed=seed + trial).files
            taps = pd.concat(map(pd.read_parquet, files), ignore_index=True)
        hours = (taps.time - taps.time.min().normalize()) // pd.Timedelta(hours=1)
        before, after, random = taps[hours < 168], taps[hours >= 168], np.random.default_rng([seed, trial])
        for rank in (8, 16):
            first = fit(before, rank, modes=MODES[1:], cluster=cluster)
            rates = first.weights * np.ones((len(after), 1))
            for mode, own in zip(
                first.modes, (after.station, hours[hours >= 168] - 168, after.fare), strict=True
            ):
                rates *= (
                    pd.DataFrame(first.matrix(mode), first.labels(mode).to_pylist())
                    .reindex(own)
                    .fillna(0)
                    .to_numpy()
                )
            largest = int(first.weights.argmax())
            kept = after[random.random(len(after)) >= 0.3 * rates[:, largest] / rates.sum(axis=1).clip(1e-30)]
            same, fallen = (fit(own, warm_start=first, cluster=cluster) for own in (after, kept))
            add_report(tallies[f"rank {rank} without cards, unchanged"], same)
            tallies[f"rank {rank} without cards, a fall of 30%"].planted(
                counted(fallen).compared("component"), largest, -0.3
            )


def lines(cluster: Cluster, seed: int, trials: int, tallies: Tallies) -> None:
    """Two unchanged weeks of `generate --kind lines`, in which single cards have thousands of taps."""
    for trial in range(trials):
        with tempfile.TemporaryDirectory() as folder:
            one, other = (Path(folder, str(week)) for week in range(2))
            for week, own in enumerate((one, other)):
                generate(own, (2000, 20_000)[trial % 2], 60, kind="lines", seed=seed + trial, week=week)
            for name, modes in (("lines", None), ("lines without cards", ["station", "hour", "fare"])):
                first = fit(one, 8, modes=modes, cluster=cluster)
                result = fit(other, warm_start=first, cluster=cluster)
                tables = list(map((found := counted(result)).compared, (*found.modes, "component")))
                more = result.summary.changed_components or result.summary.unexplained
                tallies[f"{name}, one earlier week"].unchanged(*tables, more=bool(more))


def real_weeks(folder: Path, random: np.random.Generator) -> Iterator[tuple[str, pd.DataFrame, list[str]]]:
    """For ever: a week of each feed, with a row for each trip or a count, and how it is fitted."""
    trips = pd.read_csv(folder / "baybikes-2014-trips.csv.gz", parse_dates=["start_time"])
    trips.columns = ["card", "station", "time", "fare"]
    metro = pd.read_parquet(folder / "hangzhou-metro.parquet")
    metro["time"] = pd.Timestamp("2019-01-01 06:00") + pd.to_timedelta(
        metro["day"] * 1440 + metro["slot"] * 10, "min"
    )
    while True:
        for name, rows, modes in (
            ("bikes", trips, MODES),
            ("Hangzhou", metro[["station", "time", "count"]], MODES[1:3]),
        ):
            first = rows.time.min().normalize()
            first += pd.Timedelta(days=int(random.integers((rows.time.max() - first).days - 5)))
            yield (
                name,
                rows[rows.time.between(first, first + pd.Timedelta(weeks=1), "left")],
                modes,
            )


def real(cluster: Cluster, seed: int, trials: int, tallies: Tallies, folder: Path) -> None:
    random = np.random.default_rng(seed)
    for _, (name, rows, modes) in zip(range(2 * trials), real_weeks(folder, random), strict=False):
        counts = rows["count"].to_numpy() if "count" in rows else np.ones(len(rows), int)
        half = random.binomial(counts, 0.5)
        one, other = (rows.assign(count=own)[own > 0] for own in (half, counts - half))
        first = fit(one, 6, cluster=cluster, modes=modes, allow_overlap=True)
        other = other.assign(time=other.time + pd.Timedelta(weeks=1))
        add_report(
            tallies[f"{name}, halves of a week"],
            fit(other, warm_start=first, cluster=cluster, allow_overlap=True),
        )


def main() -> None:
    cases = {
        "unchanged": unchanged,
        "planted": planted,
        "overlapping": overlapping,
        "lines": lines,
        "real": real,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=list(cases))
    parser.add_argument("--data", type=Path, default=Path())
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--trials", type=int, default=10)
    given = parser.parse_args()
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as folder, Cluster.up(Path(folder, "cluster"), 1) as cluster:
        try:
            for name in given.cases:
                tallies: Tallies = defaultdict(Tally)
                cases[name](cluster, given.seed, given.trials, tallies, *[given.data] * (name == "real"))
                print(*(f"{case}: {tally}" for case, tally in tallies.items()), sep="\n", flush=True)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
