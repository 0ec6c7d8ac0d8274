"""Writes tensors that differ in kind from the stand-in, so that nothing is tuned to one of them.

    python benchmarks/tensors.py KIND FOLDER [--rows 30000000] [--seed 0] [--npz] [--csv]

commuters    far from low rank: every rider shuttles between two stations of their own
few-trips    riders with three or four entries each, so that the factors outweigh the tensor
three-large  three large modes and no small one
wide-three   the same with 25 entries a user, so that the factors outweigh the tensor
wide-two     two such modes, and the hour of the day
skewed-three three large modes whose labels' counts follow Zipf's law, with 96 patterns in 12 families
skewed-four  the same with a fourth, small mode, as in mail: sender, receiver, word and day
routes       card, route and hour, where a route is a pair of stations and most routes are rare
long-last    a stand-in whose long mode is the last
heavy-label  a stand-in in which rider 0 holds a tenth of the entries
signed       real values of both signs, for the Gaussian loss
binary       whether a rider was seen at a station at an hour of the day, for Bernoulli-odds
visits       the same cells with counts, and few enough of them to sum any loss exactly
positive     no absent cell, and gamma noise, for the gamma and Rayleigh losses
taps         one row a tap, in time order, with text cards, station names and timestamps
next-week    the week after `elastic-cp generate` with the same sizes and seed: a tenth of the riders are new

`--rows` is approximate. The kinds down to `positive` are built in memory, at about 100 bytes a row.
"""

import argparse
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from elastic_cp.synthetic.generate import generate
from elastic_cp.synthetic.standin import DAYS, ENTRIES_A_RIDER, FARES, HOURS_A_DAY, WEEKDAYS, Lottery, StandIn

HOURS = DAYS * HOURS_A_DAY
ROWS_A_GROUP = 1_000_000
MONDAY = np.datetime64("2024-06-03T00:00:00", "s")
FARE_NAMES = ("adult", "monthly", "weekly", "student", "senior", "child", "employer", "visitor", "reduced")


@dataclass(frozen=True)
class Tensor:
    modes: dict[str, np.ndarray]
    """Indices from 0, without repeated cells."""
    values: np.ndarray

    @property
    def shape(self) -> tuple[int, ...]:
        return shape_of(self.modes)


def shape_of(modes: dict[str, np.ndarray]) -> tuple[int, ...]:
    return tuple(int(indices.max()) + 1 for indices in modes.values())


def summed(modes: dict[str, np.ndarray], values: np.ndarray | None = None) -> Tensor:
    """Merge repeated cells. Without values, each row counts 1."""
    shape = shape_of(modes)
    cells = np.ravel_multi_index(tuple(modes.values()), shape)
    if values is None:
        cells, sums = np.unique(cells, return_counts=True)
    else:
        cells, inverse = np.unique(cells, return_inverse=True)
        sums = np.bincount(inverse, values).astype(values.dtype)
    indices = (column.astype(np.int32) for column in np.unravel_index(cells, shape))
    return Tensor(dict(zip(modes, indices, strict=True)), sums)


def stand_in_days(riders: int, stations: int, seed: int, days: range) -> dict[str, np.ndarray]:
    tensor = StandIn(max(1, riders), stations, seed)
    draws = [tensor.draw(day, cohort) for day in days for cohort in range(tensor.cohorts)]
    return {name: np.concatenate([draw[name] for draw in draws], dtype=np.int32) for name in draws[0]}


def commuters(rows: int, seed: int, stations: int = 1200) -> Tensor:
    """Stations lie along a loop, on which a hub takes up more room than a quiet stop."""
    rng = np.random.default_rng(seed)
    riders = max(1, rows // ENTRIES_A_RIDER)
    room = np.arange(1, stations + 1) ** -0.5
    hubs = stations // 20
    room[:hubs] *= 1.5 * room[hubs:].sum() / room[:hubs].sum()
    along_loop = rng.permutation(stations)
    loop = np.repeat(along_loop, np.ceil(room[along_loop] / room.sum() * 200_000).astype(int))

    home = np.sort(rng.random(riders))
    work = home + rng.normal(0, rng.choice([0.04, 1.0], riders, p=[0.6, 0.4]))
    shift_start = rng.choice([5.5, 7.5, 8.5, 13.5, 21.5], riders, p=[0.15, 0.4, 0.3, 0.1, 0.05])
    usual_fare = rng.choice(FARES, riders, p=rng.dirichlet(np.ones(FARES)))

    # A commuter's taps fall on few cells, so it takes about 130 of them to make 75 entries.
    rider = np.repeat(np.arange(riders), 1 + rng.negative_binomial(1.5, 1.5 / 130, riders))
    taps = len(rider)
    errand = rng.random(taps) < 1 / 3
    homeward = rng.random(taps) < 0.5
    place = np.where(homeward & ~errand, work[rider], home[rider]) + errand * rng.laplace(0, 0.04, taps)
    commute_clock = shift_start[rider] + 9 * homeward + rng.normal(0, 0.8, taps)
    clock = np.where(errand, rng.normal(15, 4, taps), commute_clock)
    day = rng.integers(np.where(errand, DAYS, WEEKDAYS))
    return summed(
        {
            "rider": rider,
            "station": loop.take(np.floor(place * len(loop)).astype(int), mode="wrap"),
            "hour": (day * HOURS_A_DAY + np.floor(clock).astype(int)) % HOURS,
            "fare": np.where(rng.random(taps) < 0.07, rng.integers(FARES, size=taps), usual_fare[rider]),
        }
    )


def few_trips(rows: int, seed: int, components: int = 10) -> Tensor:
    rng = np.random.default_rng(seed)
    component = rng.integers(components, size=rows, dtype=np.int32)
    modes = {}
    for name, size in (("rider", rows * 3 // 10), ("station", 500), ("hour", HOURS)):
        modes[name] = Lottery(rng.gamma(0.3, 1, (components, size)) + 1e-12).draw(component, rng)
    return summed(modes)


def three_large(rows: int, seed: int) -> Tensor:
    return tagging(rows, seed, {"user": rows // 150, "item": rows // 200, "tag": rows // 300})


def wide_three(rows: int, seed: int) -> Tensor:
    return tagging(rows, seed, {"user": rows // 25, "item": rows * 3 // 100, "tag": rows // 50})


def wide_two(rows: int, seed: int) -> Tensor:
    return tagging(rows, seed, {"user": rows // 30, "item": rows // 50, "hour": HOURS_A_DAY})


def tagging(rows: int, seed: int, sizes: dict[str, int], topics: int = 48) -> Tensor:
    """Users tag items. Each label has its own popularity and leans toward a few topics."""
    rng = np.random.default_rng(seed)
    topic = rng.choice(topics, rows, p=rng.dirichlet(np.full(topics, 3.0))).astype(np.int32)
    modes = {}
    for name, wanted in sizes.items():
        size = max(2, wanted)
        weights = (rng.dirichlet(np.full(topics, 0.05), size).T + 0.002) * rng.lognormal(0, 1.2, size)
        modes[name] = np.empty(rows, np.int32)
        for number in range(topics):
            chosen = np.flatnonzero(topic == number)
            lottery = Lottery(weights[number : number + 1])
            modes[name][chosen] = lottery.draw(np.zeros(len(chosen), np.int32), rng)
    return summed(modes)


def skewed_three(rows: int, seed: int) -> Tensor:
    return skewed(rows, seed, {"subject": rows // 100, "verb": rows // 330, "object": rows // 270})


def skewed_four(rows: int, seed: int) -> Tensor:
    sizes = {"sender": rows // 200, "receiver": rows // 250, "word": rows // 150, "day": 365}
    return skewed(rows, seed, sizes, power=1.0)


def skewed(rows: int, seed: int, sizes: dict[str, int], power: float = 0.85) -> Tensor:
    """A label belongs to one pattern, is shared with its family, and turns up anywhere now and then."""
    rng, families, siblings = np.random.default_rng(seed), 12, 8
    patterns = families * siblings
    strengths = rng.permutation(np.arange(1, patterns + 1) ** -0.7)
    counts, modes = rng.multinomial(rows, strengths / strengths.sum()), {}
    for name, wanted in sizes.items():
        size = max(2, wanted)
        popularity, home = (
            rng.permutation(np.arange(3, size + 3) ** -power),
            rng.integers(patterns, size=size),
        )
        drawn = []
        for pattern, count in enumerate(counts):
            affinity = 0.003 + 0.05 * (home // siblings == pattern // siblings) + (home == pattern)
            weights = popularity * affinity * rng.gamma(1, 1, size)
            drawn.append(
                rng.permutation(np.repeat(np.arange(size), rng.multinomial(count, weights / weights.sum())))
            )
        modes[name] = np.concatenate(drawn)
    return summed(modes)


def routes(rows: int, seed: int) -> Tensor:
    """The commuters' taps, each with the station of the rider's next one. The network grows with `rows`."""
    stations = max(20, int(rows**0.5 / 8))
    taps = commuters(rows * 8 // 5, seed, stations)
    rider, station, hour = (np.repeat(taps.modes[name], taps.values) for name in ("rider", "station", "hour"))
    order = np.lexsort((hour, rider))
    here, there = order[:-1], order[1:]
    is_trip = (rider[here] == rider[there]) & (station[here] != station[there])
    here, there = here[is_trip], there[is_trip]
    route = np.unique(station[here] * np.int64(stations) + station[there], return_inverse=True)[1]
    return summed({"card": rider[here], "route": route, "hour": hour[here]})


def long_last(rows: int, seed: int) -> Tensor:
    week = stand_in_days(rows // ENTRIES_A_RIDER, 1200, seed + 1, range(DAYS))
    return Tensor({name: week[name] for name in ("hour", "fare", "station", "rider")}, week["count"])


def heavy_label(rows: int, seed: int) -> Tensor:
    """Rider 0 is everyone who pays cash. The network grows with `rows`, so that one slice has room."""
    week = stand_in_days(rows * 9 // 10 // ENTRIES_A_RIDER, max(20, rows // 2500), seed + 2, range(DAYS))
    counts = week.pop("count")
    everyone = summed({name: week[name] for name in ("station", "hour", "fare")})
    busiest = np.sort(np.argsort(-everyone.values, kind="stable")[: len(counts) // 9])
    cash_counts = 1 + np.random.default_rng(seed).binomial(everyone.values[busiest], 0.05)
    modes = {"rider": np.concatenate([np.zeros(len(busiest), np.int32), week["rider"] + 1])}
    for name, indices in everyone.modes.items():
        modes[name] = np.concatenate([indices[busiest], week[name]])
    return Tensor(modes, np.concatenate([cash_counts, counts]))


def signed(rows: int, seed: int, components: int = 48) -> Tensor:
    """Absent cells count as zeros, so the planted components are sparse themselves: overlapping boxes of
    unequal strength, with holes and noise, among stray entries."""
    rng = np.random.default_rng(seed)
    shape = {"account": max(8, rows // 150), "product": 300, "hour": HOURS}
    box = (max(1, int(0.9 * rows / components / (10 * 8 * 0.8))), 10, 8)
    popularity = [rng.dirichlet(np.full(size, 1.0)) for size in shape.values()]
    indices = [[rng.integers(size, size=rows // 10) for size in shape.values()]]
    values = [rng.normal(0, 0.5, rows // 10)]
    for strength in np.geomspace(2.0, 0.6, components):
        kept = np.nonzero(rng.random(box) < 0.8)
        product, component = np.full(len(kept[0]), strength), []
        for shares, side, places in zip(popularity, box, kept, strict=True):
            component.append(rng.choice(len(shares), side, replace=False, p=shares)[places])
            product *= rng.normal(0.3, 1, side)[places]
        indices.append(component)
        values.append(product + rng.normal(0, 0.3, len(product)))
    modes = dict(zip(shape, np.concatenate(indices, axis=1), strict=True))
    return summed(modes, np.concatenate(values).astype(np.float32))


def visits(rows: int, seed: int) -> Tensor:
    week = stand_in_days(rows // 52, 240, seed + 3, range(DAYS))
    modes = {"rider": week["rider"], "station": week["station"], "hour": week["hour"] % HOURS_A_DAY}
    return summed(modes, week["count"])


def binary(rows: int, seed: int) -> Tensor:
    """Few cells a rider, so that many are likely and the odds differ from a Poisson rate."""
    seen = visits(rows, seed)
    return Tensor(seen.modes, np.ones(len(seen.values), np.int32))


def positive(rows: int, seed: int, components: int = 48) -> Tensor:
    """Meters' readings: each mixes a few patterns of use, and the noise grows with the reading."""
    rng = np.random.default_rng(seed)
    shape = {"meter": max(2, rows // (60 * HOURS_A_DAY)), "day": 60, "hour": HOURS_A_DAY}
    factors = [rng.gamma(0.3, 1, (size, components)) + 0.01 for size in shape.values()]
    mean = np.einsum("ir,jr,kr->ijk", *factors, optimize=True)
    modes = dict(zip(shape, np.indices(mean.shape, np.int32).reshape(len(shape), -1), strict=True))
    return Tensor(modes, rng.gamma(4, mean / 4).astype(np.float32).ravel())


IN_MEMORY = {
    "commuters": commuters,
    "few-trips": few_trips,
    "three-large": three_large,
    "wide-three": wide_three,
    "wide-two": wide_two,
    "skewed-three": skewed_three,
    "skewed-four": skewed_four,
    "routes": routes,
    "long-last": long_last,
    "heavy-label": heavy_label,
    "signed": signed,
    "binary": binary,
    "visits": visits,
    "positive": positive,
}


def write_tensor(tensor: Tensor, folder: Path) -> None:
    """Seven files, cut along the hours or else the last mode, so that none holds a part of the long mode."""
    value_name = "value" if tensor.values.dtype.kind == "f" else "count"
    table = pa.table({**tensor.modes, value_name: tensor.values})
    along = tensor.modes.get("hour", list(tensor.modes.values())[-1])
    file_numbers = along * DAYS // (along.max() + 1)
    rows_a_group = min(ROWS_A_GROUP, max(1000, len(table) // 48))
    for number in np.unique(file_numbers):
        part = table.filter(file_numbers == number)
        pq.write_table(part, folder / f"part{number}.parquet", row_group_size=rows_a_group)


def write_taps(folder: Path, riders: int, stations: int, seed: int, as_csv: bool) -> None:
    """One file a day, in the writers' default encodings. Summed, the rows are the stand-in's entries."""
    # An odd multiplier permutes the 48-bit numbers, so the cards are distinct and in no order.
    cards = pa.array([f"C{(rider + 1) * 0x9E3779B97F4B % 2**48:012X}" for rider in range(riders)])
    kinds = ("Street", "Park", "Square", "Bridge", "Market")
    names = pa.array([f"{kinds[number % len(kinds)]} {number} Station" for number in range(stations)])
    for day in range(DAYS):
        entries = stand_in_days(riders, stations, seed, range(day, day + 1))
        entry = np.repeat(np.arange(len(entries["count"])), entries["count"])
        seconds = entries["hour"][entry] * 3600 + np.random.default_rng([seed, day]).integers(
            3600, size=len(entry)
        )
        order = np.argsort(seconds, kind="stable")
        entry = entry[order]
        table = pa.table(
            {
                "card": cards.take(entries["rider"][entry]),
                "station": names.take(entries["station"][entry]),
                "time": MONDAY + seconds[order],
                "fare": pa.array(FARE_NAMES).take(entries["fare"][entry]),
            }
        )
        stem = f"taps-{MONDAY.astype('datetime64[D]') + day}"
        if as_csv:
            options = pyarrow.csv.WriteOptions(quoting_style="none")
            pyarrow.csv.write_csv(table, folder / f"{stem}.csv", options)
        else:
            pq.write_table(table, folder / f"{stem}.parquet", row_group_size=ROWS_A_GROUP)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", choices=[*IN_MEMORY, "taps", "next-week"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rows", type=int, default=30_000_000, help="next-week has rows / 75 riders")
    parser.add_argument("--stations", type=int, default=1200, help="for taps and next-week")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--csv", action="store_true", help="taps: write CSV")
    parser.add_argument("--npz", action="store_true", help="also write FOLDER.npz: coords, vals and shape")
    args = parser.parse_args()
    if not 1000 <= args.rows <= 100_000_000:
        parser.error("--rows must be from 1,000 to 100,000,000")
    if (args.csv and args.kind != "taps") or (args.npz and args.kind not in IN_MEMORY):
        parser.error("--csv is for taps, and --npz for the kinds down to positive")
    args.folder.mkdir(parents=True, exist_ok=True)
    if any(args.folder.iterdir()):
        parser.error(f"{args.folder} is not empty")

    riders = args.rows // ENTRIES_A_RIDER
    if args.kind == "next-week":
        generate(args.folder, riders, args.stations, seed=args.seed, week=1)
    elif args.kind == "taps":
        write_taps(args.folder, riders, args.stations, args.seed, args.csv)
    else:
        tensor = IN_MEMORY[args.kind](args.rows, args.seed)
        write_tensor(tensor, args.folder)
        if args.npz:
            coords = np.column_stack(list(tensor.modes.values()))
            values = tensor.values.astype(np.float32)
            np.savez(f"{args.folder}.npz", coords=coords, vals=values, shape=np.array(tensor.shape))
        print(f"{' × '.join(tensor.modes)}: {tensor.shape}, {len(tensor.values):,} nonzeros")


if __name__ == "__main__":
    main()
