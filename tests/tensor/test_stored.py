"""Seeded histories of adds, drops and erasures, against a plain list of the rows."""

import random
from collections import Counter
from datetime import date, timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp import InputError
from elastic_cp.protocol.changes import rewriter
from elastic_cp.protocol.load import opener
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.scatter import row_format
from elastic_cp.tensor.stored import batches, columns, file_writer, long_keys, range_rewrite
from elastic_cp.tensor.stored.file_format import HEADS, Index
from elastic_cp.tensor.stored.file_reader import unpacked_heads
from tests.tensor.feeds import CARDS, MONDAY, TRANSACTIONS
from tests.tensor.stored_support import HeldDataset

COLUMNS = ["card", "station", "time", "fare"]
PARTS = {
    "time:hour-of-week": lambda time: time.weekday() * 24 + time.hour,
    "time:date": lambda time: str(time.date()),
    "time:15min": lambda time: time.hour * 4 + time.minute // 15,
}
VALUES = [[1], [0, 1, 2], [1, 300], [0.5, 2], [-1, 2**40 + 1]]


@pytest.fixture
def small(monkeypatch):
    """So that a thousand rows take many buckets, tiles, portions and files."""

    def shrink(rng):
        limits = [
            (file_writer, "TILE_ROWS"),
            (range_rewrite, "STEP_ROWS"),
            (opener, "BUCKET_ROWS"),
            (batches, "PIECE_ROWS"),
        ]
        for module, name in [*limits, (row_format, "BUCKET_ROWS")]:
            monkeypatch.setattr(module, name, rng.choice([15, 70, 10**5]))
        for module, name in [
            (rewriter, "PORTION_ROWS"),
            (opener, "PORTION_ROWS"),
            (range_rewrite, "FILE_BYTES"),
        ]:
            monkeypatch.setattr(module, name, rng.choice([500, 10**7]))

    return shrink


def written_files(folder, rng, taps, days):
    """By path, its rows. Corrections may move a tap by weeks, and may lack a station."""
    card, transaction = rng.choice(list(CARDS.values())), rng.choice(list(TRANSACTIONS.values()))
    files = [[] for _ in range(rng.choice([3, 9]))]
    values = [rng.choice(VALUES) for _ in files]
    for number in range(taps):
        row = {"transaction": transaction(number), "card": card(int(300 * rng.random() ** 3))}
        row |= {"station": f"S{rng.randrange(12)}", "fare": rng.randrange(3)}
        row["time"] = MONDAY + timedelta(seconds=number * days * 86400 // taps + rng.randrange(60))
        place = number * len(files) // taps + rng.choice([0] * 9 + [2])
        while True:
            place = min(place, len(files) - 1)
            files[place].append(row | {"riders": rng.choice(values[place])})
            if rng.random() < 0.8:
                break
            moved = {"time": row["time"] + timedelta(hours=rng.randint(-300, 300))}
            row |= rng.choice([{}, moved, {"station": f"rare {rng.randrange(99)}"}, {"station": None}])
            place += rng.choice([0, 1, 5])
    found = {
        folder / f"part-{number}.parquet": rng.sample(rows, len(rows)) for number, rows in enumerate(files)
    }
    for path, rows in found.items():
        pq.write_table(pa.Table.from_pylist(rows), path, row_group_size=60)
    return found


def on_service_day(time, hours):
    return time - timedelta(days=time.hour < hours)


def all_labels(dataset):
    """Whatever its files spell out."""
    found = set()
    for tiles in dataset.record.tile_files:
        data = dataset.files[tiles.file.name]
        index = Index.decode(data[-tiles.index_bytes :])
        spans = [(index.span(HEADS, range(len(index.tiles))), index.long_column)]
        spans += ((index.span_of_list(at), own) for at, own in enumerate(index.columns) if own.has_list)
        for span, column in spans:
            for part in span.split(data[span.offset :][: sum(span.sizes)]):
                found.update((column.name, label) for label in unpacked_heads(part, column).labels.to_list())
        if (at := index.long_key_column) is not None:
            span = index.span(at, range(len(index.tiles)))
            parts = span.split(data[span.offset :][: sum(span.sizes)])
            for part, rows in zip(parts, index.tiles["rows"].tolist(), strict=True):
                keys = long_keys.or_blank(long_keys.unpack(part, 0, rows), 0)
                found.update((index.columns[at].name, key) for key in keys.to_list() if key)
    return found


def check_a_question(rng, dataset, rows, stored_hours):
    modes = rng.sample(["station", "fare", *PARTS], rng.randint(1, 3))
    modes.insert(rng.randint(0, len(modes)), "card")
    options, hours = {"modes": modes, "count_rows": rng.random() < 0.3}, stored_hours
    if set(modes) & set(PARTS) and rng.random() < 0.3:
        options["day_starts"] = f"{(hours := rng.choice([2, 5])):02}:00"
    rows = [row | {"time": on_service_day(row["time"], hours)} for row in rows]
    if rng.random() < 0.5:
        since = MONDAY.date() + timedelta(rng.randrange(14))
        options |= {"since": since, "until": (until := since + timedelta(rng.randrange(14)))}
        rows = [row for row in rows if since <= row["time"].date() <= until]
    if rows and rng.random() < 0.6:
        column, keeps = rng.choice(["card", "station", "fare"]), rng.random() < 0.5
        listed = {row[column] for row in rng.choices(rows, k=30 if column == "card" else 2)} - {None}
        options["where"] = [
            {"name": column, "keeps": keeps, "labels": list(map(str, listed)), "is_list": True}
        ]
        rows = [row for row in rows if (row[column] in listed) == keeps]
    cells = Counter()
    for row in rows:
        if row["station"] is None and "station" in modes:
            continue
        cell = tuple(PARTS[mode](row["time"]) if mode in PARTS else row[mode] for mode in modes)
        cells[cell] += 1 if options["count_rows"] else row["riders"]
    expected = {cell: value for cell, value in cells.items() if value}
    try:
        found = dataset.opened_cells(rng.randint(1, 4), **options), dataset.read_cells(**options)
    except InputError as error:
        found = ({}, {}) if "there are no entries" in str(error) else error
    assert found == (expected, expected)


@pytest.mark.parametrize("seed", range(32))
def test_any_history_keeps_exactly_the_rows_that_count(tmp_path, small, seed):
    """From seed 24 on, erasures only tombstone the rows, whose files are rewritten at the end."""
    tombstones = seed >= 24
    small(rng := random.Random(seed))
    files, hours = written_files(tmp_path, rng, 900, 24), rng.choice([0, 0, 4])
    key = ["transaction", "card"] if seed % 4 else None
    options = {"day_starts": f"{hours:02}:00"} if hours else {}
    dataset = HeldDataset(modes=COLUMNS, key=key, value="riders", drop_incomplete=True, **options)
    waiting, added, erased, first_day = list(files), [], set(), date.min
    drops, is_nightly = seed % 3 != 1, seed % 3 == 0
    if is_nightly:
        waiting.reverse()
    else:
        rng.shuffle(waiting)
    while waiting:
        added += (new := [waiting.pop() for _ in range(min(len(waiting), rng.randint(1, 2)))])
        if not is_nightly and rng.random() < 0.4:
            dataset.unload(columns.week_of(day_of(MONDAY.date())) + rng.randrange(4))
        dataset.add(new if is_nightly else added, rng.randint(1, 4))
        if rng.random() < (0.6 if tombstones else 0.3):
            column = rng.choice(["card", "card", "station"])
            labels = {row[column] for row in rng.sample(files[added[0]], 3) if row[column] is not None}
            erased.update((column, label) for label in labels)
            dataset.erase(column, list(map(str, labels)), rng.randint(1, 4), tombstones=tombstones)
        if drops and rng.random() < 0.5:
            first_day = max(first_day, MONDAY.date() + timedelta(rng.randrange(3 * len(added))))
            dataset.drop(day_of(first_day), rng.randint(1, 4))

        rows = [row for path in sorted(added) for row in files[path]]
        rows = {(row["transaction"], row["card"]): row for row in rows}.values() if key else rows
        rows = [row for row in rows if erased.isdisjoint(row.items())]
        rows = [row for row in rows if on_service_day(row["time"], hours).date() >= first_day]
        assert dataset.record.rows_by_day == Counter(
            day_of(on_service_day(row["time"], hours).date()) for row in rows
        )
        if tombstones:
            check_a_question(rng, dataset, rows, hours)
            if waiting:
                continue
            dataset.clear_tombstoned_rows(rng.randint(1, 4))
        spelled = all_labels(dataset)
        assert erased.isdisjoint(spelled)
        gone = (row for path in added for row in files[path] if ("card", row["card"]) in erased)
        assert {label for _, label in spelled if isinstance(label, str)}.isdisjoint(
            row["transaction"] for row in gone
        )
        assert all(label // 96 >= day_of(first_day) for column, label in spelled if column == "time")
        check_a_question(rng, dataset, rows, hours)


def test_nightly_adds_with_late_rows_leave_a_week_few_files(tmp_path):
    rng, dataset, most = random.Random(0), HeldDataset(modes=COLUMNS), 0
    for night in range(30):
        days = [max(0, night - rng.choice([0] * 200 + [1, 3, 9])) for _ in range(600)]
        times = [MONDAY + timedelta(day, rng.randrange(86400)) for day in days]
        rows = [{"card": f"c{rng.randrange(500)}", "station": "S", "time": time, "fare": 1} for time in times]
        pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / f"{night:02}.parquet")
        dataset.add([path], 1)
        weeks = Counter(columns.week_of(file.first_day) for file in dataset.record.tile_files)
        most = max(most, *weeks.values())
    assert (dataset.record.rows, most <= 4) == (18_000, True)


@pytest.mark.parametrize("bits", range(65))
def test_a_packed_column_gives_its_numbers_back(bits):
    rng = np.random.default_rng(bits)
    numbers = rng.integers(
        -(2 ** (bits - 1)) if bits else 7, 2 ** (bits - 1) - 1 if bits else 7, 300, endpoint=True
    )
    packed, *ends = columns.pack(numbers)
    rows, column = rng.permutation(290), columns.described(packed, 10, *ends)
    assert np.all(columns.unpack(column, 290) == numbers[10:])
    assert np.all(columns.unpack(column, rows) == numbers[10:][rows])
    assert len(packed) <= 300 * (bits if bits <= 56 else 64) / 8 + 9
