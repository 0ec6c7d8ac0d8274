"""Every way from a dataset to a block gives the cells of its files, and those of a plain count."""

import random
from collections import Counter
from datetime import timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.load import opener
from elastic_cp.tensor.bindings import call
from elastic_cp.tensor.input.lookups import Lookup
from elastic_cp.tensor.stored import file_sums, window_opener
from elastic_cp.tensor.sums import cells as cell_tables
from elastic_cp.tensor.tiles import tile_buffer
from tests.simulation.spills import small_pool
from tests.tensor.feeds import CARDS, MONDAY
from tests.tensor.reading_support import read
from tests.tensor.stored_support import HeldDataset

KEY, STORED = ["card", "transaction"], ["card", "station", "exit", "fare", "time"]
STATIONS = {"text": "Stop {}".format, "integer": lambda number: 100 + number}
LOOKED_UP = {"district": lambda number: f"D{number % 3}", "zone": lambda number: f"Z{number // 4}"}
TIMES = {
    "time:hour": lambda time: time.hour,
    "time:weekday": lambda time: time.weekday(),
    "time:hour-of-week": lambda time: 24 * time.weekday() + time.hour,
    "time:15min": lambda time: 4 * time.hour + time.minute // 15,
    "time:date": lambda time: time.date(),
}
PAIR = "station+exit"


class Feed:
    """Its rows have a cell for everything that a question may name."""

    def __init__(self, folder, rng):
        card, self.station = CARDS[rng.choice(["hexadecimal", "integer"])], rng.choice([*STATIONS.values()])
        key, holes, self.has_values = rng.choice([KEY, None]), rng.choice([0, 0.03]), rng.random() < 0.6
        files = [[] for _ in range(3)]
        for number in range(1500):
            time = MONDAY + timedelta(seconds=number * 20 * 86400 // 1500 + rng.randrange(60))
            row = {"transaction": number, "card": card(int(90 * rng.random() ** 4)), "time": time}
            for file in files[number // 500 :]:
                row |= {name: self.station(rng.randrange(10)) for name in ("station", "exit")}
                row |= {"fare": rng.randrange(3), "cents": rng.choice([1, 2, 300, 0.25])}
                file.append(row | {name: None for name in [*STORED[1:], "cents"] if rng.random() < holes})
                if not key or rng.random() < 0.9:
                    break
        self.paths = [folder / f"{number}.parquet" for number in range(3)]
        self.reading = {"key": key, "drop_incomplete": bool(holes)}
        counting = {"value": "cents"} if self.has_values else {"count_rows": True}
        self.dataset = HeldDataset(modes=STORED, **self.reading, **counting)
        for path, rows in zip(self.paths, files, strict=True):
            pq.write_table(pa.Table.from_pylist(rows), path)
            self.dataset.add([path], rng.choice([1, 2]))
        last = {row["transaction"]: row for rows in files for row in rows}
        self.rows = [row | self._derived(row) for row in last.values()]

    def _derived(self, row):
        number = next((own for own in range(10) if self.station(own) == row["station"]), None)
        found = {name: None if number is None else of(number) for name, of in LOOKED_UP.items()}
        found |= {name: row["time"] and of(row["time"]) for name, of in TIMES.items()}
        return found | {PAIR: row["station"] and row["exit"] and f"{row['station']} → {row['exit']}"}

    def question(self, rng):
        short = ["station", "exit", "fare", *LOOKED_UP, *rng.sample([*TIMES], 2)]
        modes = rng.sample(short + [PAIR] * (rng.random() < 0.3), rng.choice([2, 2, 3, 3, 5]))
        if rng.random() < 0.7:
            modes.insert(rng.randrange(len(modes) + 1), "card")
        has_value = self.has_values and rng.random() < 0.5
        options = {"modes": modes, "where": []} | ({"value": "cents"} if has_value else {"count_rows": True})
        for name in rng.sample(FILTERED, rng.choice([0, 0, 1, 2])):
            labels = {str(row[name]) for row in rng.sample(self.rows, 2) if row[name] is not None}
            if labels:
                own = {"name": name, "keeps": rng.random() < 0.5, "labels": sorted(labels), "is_list": True}
                options["where"].append(own)
        if rng.random() < 0.4:
            since = MONDAY.date() + timedelta(rng.choice([0, 3, 7]))
            options |= {"since": since, "until": since + timedelta(rng.choice([6, 9]))}
        if LOOKED_UP.keys() & {*modes, *(own["name"] for own in options["where"])}:
            columns = (
                [str(of(number)) for number in range(10)] for of in (self.station, *LOOKED_UP.values())
            )
            options["lookup"] = (Lookup.of("station", [*LOOKED_UP], list(columns)),)
        return options

    def counted(self, options):
        cells, needed = Counter(), [*options["modes"], options.get("value", "card")]
        needed += (own["name"] for own in options["where"] if own["name"] in TIMES)
        for row in self.rows:
            day = row["time"] and row["time"].date()
            if (
                all(row[name] is not None for name in needed)
                and ("since" not in options or (day and options["since"] <= day <= options["until"]))
                and all((str(row[own["name"]]) in own["labels"]) == own["keeps"] for own in options["where"])
            ):
                cells[tuple(str(row[mode]) for mode in options["modes"])] += row.get(options.get("value"), 1)
        return cells

    def of_files(self, options):
        cells = Counter()
        for *cell, value in read(self.paths, "gaussian", allow_overlap=True, **self.reading, **options).rows:
            cells[tuple(cell)] += value
        return cells

    def by_each_path(self, options, rng):
        dataset, modes = self.dataset, options["modes"]
        yield "files", self.of_files(options)
        yield "shuffle", dataset.read_cells(**options)
        for most in (0, 1 << 20):
            with pytest.MonkeyPatch.context() as patch:
                patch.setattr(cell_tables, "FEW_CELLS", most)
                patch.setattr(cell_tables, "MOST_ADDED_CELLS", most)
                if (cells := dataset.counted_cells(**options)) is not None:
                    yield "counted cells", cells
        if "card" not in modes or PAIR in modes:
            return
        for path, (bits, limits) in INNER_PATHS.items():
            with pytest.MonkeyPatch.context() as patch:
                call("wide_allow", bits)
                for limit in limits:
                    patch.setattr(*limit)
                yield path, dataset.opened_cells(rng.choice([1, 3]), **options)


FILTERED = ["card", "station", "fare", "district", "time:hour", PAIR]
INNER_PATHS = {
    "tiles": (0, []),
    "events with AVX2": (256, [(opener, "BUCKET_ROWS", 100)]),
    "giants": (
        512,
        [
            (window_opener, "BUCKET_ROWS", 50),
            (tile_buffer, "LEAST_OPENED_ROWS", 50),
            (HeldDataset, "pool_for_loading", lambda *_: small_pool(2000, room=0)),
        ],
    ),
    "events without stored sums": (512, [(file_sums, "add_file", lambda *_: False)]),
    "events": (512, []),
}


@pytest.mark.parametrize("seed", range(16))
def test_all_paths_give_the_cells_of_a_plain_count(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(file_sums, "LEAST_ROWS_A_CELL", 0)
    monkeypatch.setattr(file_sums, "MOST_SHARE", 100)
    feed = Feed(tmp_path, rng := random.Random(seed))
    for options in (feed.question(rng) for _ in range(8)):
        expected = feed.counted(options)
        for path, cells in feed.by_each_path(options, rng):
            assert {tuple(map(str, cell)): value for cell, value in cells.items()} == expected, (
                path,
                options,
            )
