"""python benchmarks/changes.py KIND [--data FOLDER] [--seed N] [--trials N]

It calibrates the comparison. Sums by label and day go straight to that, so that many weeks can be tried.
benchmarks/changes_in_fits.py measures the same through fits. FOLDER has `baybikes-2014-trips.csv.gz` and
`hangzhou-metro.parquet`. journal/comparing-counts.md has the figures.
"""

import argparse
import datetime
import itertools
import multiprocessing
import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd

from elastic_cp.client.changes.comparison import Comparison, compare, tail_of_cards
from elastic_cp.client.changes.period import Counts, Period
from elastic_cp.client.results.counts import Counted
from elastic_cp.client.results.sides import Observed, Sides
from elastic_cp.model.block import Block
from elastic_cp.synthetic.lines import Lines
from elastic_cp.synthetic.neighbourhoods import Neighbourhoods
from elastic_cp.synthetic.standin import StandIn
from elastic_cp.synthetic.weeks import Week
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.sums.busiest import busiest_in
from elastic_cp.tensor.sums.tables import DAY, HOUR, WHOLE_INPUT, Busiest, Sums, Table

MONDAY = datetime.date(2025, 3, 3)
WEEKDAYS = np.array([1, 1, 1, 1, 1, 0.6, 0.4]) / 6
PLANTED_SIZE, PLANTED_CHANGE = 20_000, 0.15
TABLES = 6
"""As in a report of stations and fares."""


@dataclass
class Tally:
    """What some reports said."""

    reports: list[bool] = field(default_factory=list)
    held: list[bool] = field(default_factory=list)
    found: list[bool] = field(default_factory=list)
    sized: list[bool] = field(default_factory=list)
    sure: list[bool] = field(default_factory=list)
    """Whether a change was found that has the size which the output says it finds nine times in ten."""

    def unchanged(self, *tables: Comparison, more: bool = False) -> None:
        self.reports.append(more or any(own.listed.any() or own.total.listed for own in tables))
        for own in tables:
            self.held += ((own.low <= 0) & (own.high >= 0))[np.isfinite(own.low)].tolist()

    def planted(self, table: Comparison, label: object, change: float) -> None:
        row = table.labels.index(label)
        self.found.append(bool(table.listed[row] and table.change[row] * change > 0))
        self.sized.append(self.found[-1] and abs(table.change[row] / change - 1) <= 0.2)

    def __str__(self) -> str:
        names = {"reports": "list anything", "held": "intervals hold", "found": "found", "sized": "sized"}
        names["sure"] = "found at the stated size"
        shares = ((name, own) for key, name in names.items() if (own := getattr(self, key)))
        return "; ".join(f"{name} {np.mean(own):.1%} of {len(own):,}" for name, own in shares)


@dataclass(frozen=True)
class Feed:
    """Stations by fares by days. Each share is a standard deviation beyond counting noise."""

    stations: int = 80
    skew: float = 1.0
    party: float = 1.0
    """The mean size of a group that travels together."""
    by_day: float = 0.0
    by_week: float = 0.0
    """Both are of each station, and `uneven` is how much they differ among the stations."""
    uneven: float = 0.0
    fares_by_week: float = 0.0
    weather: float = 0.0
    """Of each day, for all stations."""
    cents: bool = False


FEEDS = {
    "counting noise": Feed(),
    "500 very uneven stations": Feed(stations=500, skew=1.5),
    "parties of three": Feed(party=3),
    "amounts": Feed(cents=True),
    "stations vary 3% a day": Feed(by_day=0.03),
    "stations vary 1% a week": Feed(by_week=0.01),
    "stations vary unevenly": Feed(by_day=0.02, by_week=0.01, uneven=0.5),
    "fares vary 1% a week": Feed(fares_by_week=0.01),
    "fares vary 3% a week": Feed(fares_by_week=0.03),
    "weather of 3% a day": Feed(weather=0.03),
}


def counts_of(sums: np.ndarray, first: datetime.date = MONDAY, squares: np.ndarray | None = None) -> Counts:
    dates = tuple(first + datetime.timedelta(day) for day in range(sums.shape[1]))
    return Counts(Period(dates), range(len(sums)), sums.astype(float), squares)


def drawn(
    feed: Feed, weeks: int, random: np.random.Generator, axis: int, change: float, row: int = 0
) -> list[Comparison]:
    """By station and by fare. A row of that axis changes. The first has 20,000 taps a week."""
    stations = (
        120_000 * np.arange(1, feed.stations + 1) ** -feed.skew * random.lognormal(0, 0.3, feed.stations)
    )
    stations[0], stations[-1] = PLANTED_SIZE, stations[0]
    fares = np.append(
        PLANTED_SIZE / stations.sum(), random.dirichlet([6, 2, 1]) * (1 - PLANTED_SIZE / stations.sum())
    )
    spread = random.lognormal(0, feed.uneven, (feed.stations, 1, 1, 1))
    noise = spread * feed.by_day * random.normal(size=(feed.stations, 1, weeks, 7))
    noise += spread * feed.by_week * random.normal(size=(feed.stations, 1, weeks, 1))
    noise = (
        noise
        + feed.fares_by_week * random.normal(size=(4, weeks, 1))
        + feed.weather * random.normal(size=(weeks, 7))
    )
    rates = np.outer(stations, fares)[..., None, None] * WEEKDAYS * np.exp(noise)
    np.moveaxis(rates, axis, 0)[row, :, -1] *= 1 + change
    taps = random.poisson(rates / feed.party).reshape(feed.stations, 4, -1)
    if feed.party > 1:
        taps = taps + random.negative_binomial(taps.clip(1), 1 / feed.party) * (taps > 0)
    squares = None
    if feed.cents:  # Each fare has two prices.
        dear, price = random.binomial(taps, 0.2), np.array([275, 150, 100, 900])[:, None]
        taps, squares = (taps + 2 * dear) * price, (taps + 8 * dear) * price**2
    return both_tables(taps, squares)


def both_tables(
    cells: np.ndarray,
    squares: np.ndarray | None = None,
    busiest: Busiest | None = None,
    lacks_cards: bool = False,
    **period: datetime.date,
) -> list[Comparison]:
    """By the first axis and by the second, which has fewer labels."""
    first, second = (
        counts_of(cells.sum(own), squares=None if squares is None else squares.sum(own)) for own in (1, 0)
    )
    if busiest:
        first, second = (
            replace(
                own,
                busiest=np.array([busiest[axis].get(str(label), 0.0) for label in own.labels]),
                busiest_card=busiest[WHOLE_INPUT][WHOLE_INPUT],
            )
            for own, axis in ((first, "station"), (second, "fare"))
        )
    tail = tail_of_cards(first, **period) if lacks_cards else 1.0
    finer = compare(first, tables=TABLES, tail=tail, **period)
    return [finer, compare(second, tables=TABLES, finer=lambda: finer, tail=tail, **period)]


def generated(feed: Feed, earlier: int, seed: int, trials: int) -> Tally:
    random, tally = np.random.default_rng([seed, earlier]), Tally()
    for trial in range(trials):
        tally.unchanged(*drawn(feed, earlier + 1, random, 0, 0.0))
        axis, change = trial % 2, random.choice([-PLANTED_CHANGE, PLANTED_CHANGE])
        tally.planted(drawn(feed, earlier + 1, random, axis, change)[axis], 0, change)
    return tally


def stated(feed: Feed, earlier: int, seed: int, trials: int) -> Tally:
    """A week is drawn twice, the second time with a change of the size that the first says it can tell."""
    tally = Tally()
    for trial in range(trials):
        axis, sign = trial % 2, (-1, 1)[trial // 2 % 2]
        week = partial(drawn, feed, earlier + 1)
        sure = week(np.random.default_rng([seed, earlier, trial]), axis, 0.0)[axis].sure
        row, change = int(sure.argmin()), max(sign * sure.min(), -1)
        table = week(np.random.default_rng([seed, earlier, trial]), axis, change, row)[axis]
        tally.sure.append(bool(table.listed[row] and table.change[row] * change > 0))
    return tally


def disturbed(event: str, earlier: int, seed: int, trials: int) -> Tally:
    """Hourly sums, with the event on one day. The change is of the size that the table says it can tell."""
    random, tally, days = np.random.default_rng([seed, earlier]), Tally(), 7 * earlier + 7
    dates = tuple(MONDAY + datetime.timedelta(day) for day in range(days))
    for _ in range(trials):
        stations = 20_000 / np.arange(1, 31) * random.lognormal(0, 0.3, 30)
        noise = 0.02 * random.normal(size=(days, 1, 30, 1))
        rates = np.tile(WEEKDAYS, earlier + 1)[:, None, None, None] * np.exp(noise) / 24
        rates = rates * np.ones((24, 1, 1)) * np.outer(stations, [0.5, 0.3, 0.2])
        day, unknown, odd = random.integers(days), np.zeros(rates.shape, bool), []
        if event == "an earlier holiday":
            rates[7 * random.integers(earlier) + random.integers(5)] *= [0.1, 0.5, 1.7]
        elif event == "an outage":
            unknown[day, 6 : random.integers(7, 25), random.integers(5)] = True
        else:
            rates[day, 2] *= random.choice([0, 2])
            odd = [(dates[day], 2)]
        labels = {DAY: Labels(np.arange(days) + day_of(MONDAY)), HOUR: Labels(np.arange(24))}
        labels |= {"station": Labels(np.arange(30)), "fare": Labels(np.arange(3))}

        def counted(rates: np.ndarray) -> Counted:
            sums = Sums(labels, (Table(tuple(labels), random.poisson(rates) * ~unknown, unknown),))  # noqa: B023
            own = Observed(sums, Period(dates, clock_changes=odd))  # noqa: B023
            return Counted(Sides.of(own, None, dates[-7], dates[-1]), (), None, lacks_cards=False)

        tables = list(map(counted(rates).compared, ("station", "fare", "hour", "weekday")))
        tally.unchanged(*tables)
        row = int(tables[0].sure.argmin())
        change = random.choice([-1, 1]) * tables[0].sure[row]
        rates[-7:, :, row] *= 1 + change
        tally.planted(counted(rates).compared("station"), row, change)
    tally.sized.clear()
    return tally


def riders(kind: type[Week], earlier: int, seed: int, trials: int) -> str:
    """Weeks of `generate`, in which a tenth of the riders is replaced. They are slow, so fewer are tried."""
    tally, without = Tally(), Tally()
    for trial in range(trials // 4):
        cells, rows = np.zeros((60, 10, 7 * earlier + 7)), []
        for number in range(earlier + 1):
            week = kind(2000, 60, seed + trial, number)
            for day, cohort in itertools.product(range(7), range(week.cohorts)):
                taps = week.draw(day, cohort)
                np.add.at(cells, (taps["station"], taps["fare"], 7 * number + day), taps["count"])
                rows.append([taps[name] for name in ("rider", "station", "fare", "count")])
        tally.unchanged(*both_tables(cells, busiest=busiest_of(*np.concatenate(rows, axis=1), cells.shape)))
        without.unchanged(*both_tables(cells, lacks_cards=True))
    return f"{tally}. Without a mode of cards: {without}"


def busiest_of(
    rider: np.ndarray, station: np.ndarray, fare: np.ndarray, count: np.ndarray, shape: tuple[int, ...]
) -> Busiest:
    """What a fit of these rows would record of its very busy cards."""
    order, (_, slices, lengths) = np.argsort(rider), np.unique(rider, return_inverse=True, return_counts=True)
    indices, sizes = np.column_stack([station, fare])[order], (len(lengths), *shape[:2])
    block = Block(sizes, 0, np.append(0, np.cumsum(lengths)), indices, count[order])
    labels = [Labels(np.arange(size)) for size in sizes]
    return busiest_in(
        block, labels, np.bincount(slices, count), len(rider), {"station": 1, "fare": 2}, shape[2]
    )


def bikes(folder: Path) -> np.ndarray:
    """(stations, kinds of rider, days), from the first Monday of 2014."""
    trips = pd.read_csv(folder / "baybikes-2014-trips.csv.gz", parse_dates=["start_time"])
    codes = [trips[name].factorize()[0] for name in ("start_station", "subscription_type")]
    cells = np.zeros((codes[0].max() + 1, 2, 365), int)
    np.add.at(cells, (*codes, trips["start_time"].dt.day_of_year - 1), 1)
    return cells[..., 5:362]


def hangzhou(folder: Path) -> np.ndarray:
    """(stations, hours, days), without the first, which is New Year's Day."""
    rows, cells = pd.read_parquet(folder / "hangzhou-metro.parquet"), np.zeros((80, 18, 25), int)
    np.add.at(cells, (rows["station"], rows["slot"] // 6, rows["day"]), rows["count"])
    return cells[..., 1:]


def halves(cells: np.ndarray, weeks: int, seed: int, trials: int) -> Tally:
    """Each half of the same weeks is given dates of its own."""
    random, tally = np.random.default_rng([seed, weeks]), Tally()
    for _ in range(trials):
        first = random.integers(cells.shape[-1] - 7 * weeks + 1)
        one = random.binomial(both := cells[..., first : first + 7 * weeks], 0.5)
        since, sides = MONDAY + datetime.timedelta(weeks=weeks), np.concatenate([one, both - one], axis=-1)
        tally.unchanged(*both_tables(sides, since=since))
    return tally


def moved(cells: np.ndarray, earlier: int, change: float, seed: int, trials: int) -> Tally:
    """One of the ten busiest stations gains or loses that share in a real week."""
    random, tally, days = np.random.default_rng([seed, earlier]), Tally(), 7 * earlier + 7
    for _ in range(trials):
        first = random.integers(cells.shape[-1] - days + 1)
        sums = cells[..., first : first + days].sum(axis=1)
        station, sign = int(random.choice(np.argsort(-sums.sum(axis=1))[:10])), random.choice([-1, 1])
        sums[station, -7:] += sign * random.binomial(sums[station, -7:], change)
        tally.planted(compare(counts_of(sums), tables=TABLES), station, sign * change)
    tally.sized.clear()  # The real week has a change of its own.
    return tally


def cases(kind: str, folder: Path) -> Iterator[tuple[str, Callable[[int, int], object]]]:
    if kind == "disturbed":
        for event in ("an earlier holiday", "an outage", "a clock change"):
            yield from ((f"{event}, {weeks} earlier", partial(disturbed, event, weeks)) for weeks in (7, 3))
            if "holiday" not in event:
                yield f"{event}, 1 earlier", partial(disturbed, event, 1)
        return
    if kind == "stated":
        for name, feed in FEEDS.items():
            yield from ((f"{name}, {weeks} earlier", partial(stated, feed, weeks)) for weeks in (7, 2, 1))
        return
    if kind == "riders":
        for own in (StandIn, Neighbourhoods, Lines):
            yield from ((f"{own.__name__}, {weeks} earlier", partial(riders, own, weeks)) for weeks in (7, 1))
        return
    if kind == "generated":
        for name, feed in FEEDS.items():
            yield from ((f"{name}, {weeks} earlier", partial(generated, feed, weeks)) for weeks in (7, 2, 1))
        return
    for name, cells, earlier, changes in (
        ("bikes", bikes(folder), (7, 1), [0.9]),
        ("Hangzhou", hangzhou(folder), (2, 1), [0.18, 0.27, 0.36]),
    ):
        yield from ((f"{name}, halves of {weeks} weeks", partial(halves, cells, weeks)) for weeks in (1, 2))
        for weeks in earlier:
            for change in changes:
                yield f"{name}, {change:.0%} moved, {weeks} earlier", partial(moved, cells, weeks, change)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["generated", "stated", "riders", "disturbed", "real"])
    parser.add_argument("--data", type=Path, default=Path())
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--trials", type=int, default=400)
    given = parser.parse_args()
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        pending = [
            (name, pool.apply_async(case, (given.seed, given.trials)))
            for name, case in cases(given.kind, given.data)
        ]
        for name, tally in pending:
            print(f"{name}: {tally.get()}", flush=True)


if __name__ == "__main__":
    main()
