"""Seeded raw feeds with late, repeated and corrected rows, and the tensor that DuckDB finds in them."""

import random
from dataclasses import dataclass
from datetime import datetime, timedelta

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

MONDAY = datetime(2025, 3, 3)
CARDS = {
    "hexadecimal": lambda n: f"{n * 0x9E3779B97F4A7C15 % 2**64:016X}".replace("E", "F"),
    "integer": lambda n: (n - 20) * 2**40,
    "any length": lambda n: f"é{n}-".ljust(n % 97, "x"),
    "mixed": lambda n: [f"a{n:x}", f"A{n:X}", f"a{n:081x}", f"card {n}"][n % 4],
}
TRANSACTIONS = {"integer": lambda n: n * 7919, "text": lambda n: f"T-{n:x}".ljust(n % 50, "z")}
KEYS = [["card", "transaction"], ["transaction"], ["gate", "transaction", "card"], ["gate", "transaction"]]
MODES = {
    "card": "card",
    "station": "station",
    "fare": "fare",
    "time:hour-of-week": "(isodow(time) - 1) * 24 + hour(time)",
    "time:hour": "hour(time)",
    "time:date": "strftime(time, '%Y-%m-%d')",
}
CHOICES_OF_MODES = [
    ["card", "station", "time:hour-of-week", "fare"],
    ["station", "card", "time:date", "time:hour"],
    ["station", "time:hour-of-week"],
    ["time:date", "card"],
]


@dataclass
class Feed:
    options: dict
    cells: dict
    """With those whose rows add up to 0."""
    superseded: int
    dropped: int
    days: list

    @property
    def entries(self):
        return {cell: value for cell, value in self.cells.items() if value}

    @property
    def shape(self):
        declared = {"time:hour-of-week": 168, "time:hour": 24}
        labels = zip(self.options["modes"], zip(*self.cells, strict=True), strict=True)
        return tuple(declared.get(mode, len(set(own))) for mode, own in labels)


def write_feed(folder, seed, taps=1500, key=None, modes=None):
    rng = random.Random(seed)
    card, transaction = rng.choice(list(CARDS.values())), rng.choice(list(TRANSACTIONS.values()))
    options = {
        "modes": modes or CHOICES_OF_MODES[seed % 4],
        "key": key or KEYS[seed // 4 % 4],
        "drop_incomplete": True,
    }
    options |= rng.choice([{"count_rows": True}, {"value": "riders"}])
    options |= rng.choice([{}, {"since": "2025-03-04", "until": "2025-03-08"}])
    if "station" in options["modes"] and rng.random() < 0.5:
        options["leave_out"] = {"station": ["S1", "S2"]}
    files = [[] for _ in range(rng.choice([1, 7, 28]))]
    for number in range(taps):
        time = MONDAY + timedelta(seconds=number * 7 * 86400 // taps)
        row = {"transaction": transaction(number), "gate": f"G{number % 3}", "card": card(rng.randrange(300))}
        row |= {"station": f"S{rng.randrange(12)}", "time": time, "fare": rng.randrange(3)}
        row["riders"] = rng.choice([0, 1, 1, 2, 300])
        place = number * len(files) // taps + rng.choice([0] * 9 + [2])  # One in ten is late.
        for version in _versions(rng, row, card):
            files[min(place, len(files) - 1)].append(version)
            place += rng.choice([0, 0, 1, 5])
    suffixes = rng.choice([["parquet"], ["csv"], ["csv.gz", "parquet"]])
    schema, tables = pa.Table.from_pylist([row for rows in files for row in rows]).schema, []
    for number, rows in enumerate(files):
        tables.append(table := pa.Table.from_pylist(rng.sample(rows, len(rows)), schema))
        path = folder / f"part-{number:02}.{suffixes[number % len(suffixes)]}"
        if path.suffix == ".parquet":
            pq.write_table(table, path, row_group_size=200)
        else:
            with pa.output_stream(path) as stream:
                pyarrow.csv.write_csv(table, stream)
    return _by_duckdb(pa.concat_tables(tables), options)


def _versions(rng, row, card):
    """A correction may cross midnight, name a label that no other row has, or lack one."""
    yield row
    changes = [
        {},
        {"time": row["time"] + timedelta(hours=rng.randint(-40, 40))},
        {"station": f"rare {rng.randrange(1000)}"},
        {"station": None},
        {"card": card(rng.randrange(300, 1000))},
        {"riders": 5},
    ]
    while rng.random() < 0.2:
        yield row | rng.choice(changes)


def _by_duckdb(rows, options):
    database = duckdb.connect(config={"threads": 1})
    database.register("feed", rows.append_column("place", pa.array(range(len(rows)))))
    last = f"row_number() over (partition by {', '.join(options['key'])} order by place desc) = 1"
    database.execute(f"create table winners as select * from feed qualify {last}")
    filters = ["station is not null" if "station" in options["modes"] else "true"]
    if "since" in options:
        filters.append(f"time::date between '{options['since']}' and '{options['until']}'")
    if "leave_out" in options:
        filters.append(f"station not in {tuple(options['leave_out']['station'])}")
    database.execute(f"create table kept as select * from winners where {' and '.join(filters)}")
    modes, value = ", ".join(MODES[mode] for mode in options["modes"]), options.get("value", 1)
    cells = database.execute(f"select {modes}, sum({value}) from kept group by all").fetchall()
    winners, kept = (
        database.execute(f"select count(*) from {name}").fetchone()[0] for name in ("winners", "kept")
    )
    days = database.execute("select time::date - date '1970-01-01', count(*) from kept group by 1 order by 1")
    return Feed(
        options, {row[:-1]: row[-1] for row in cells}, len(rows) - winners, winners - kept, days.fetchall()
    )
