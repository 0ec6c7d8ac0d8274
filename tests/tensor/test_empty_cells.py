"""Seeded feeds with empty cells in every column, as files and as a dataset, against a plain list of rows."""

import functools
import operator
import random
from collections import Counter
from datetime import date, datetime, timedelta

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from elastic_cp.resources import thread_pool
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.days import incomplete
from elastic_cp.tensor.days.calendar import day_of
from elastic_cp.tensor.days.counts import DayCounts
from elastic_cp.tensor.empty_cells import RESERVED_INTEGER
from elastic_cp.tensor.input.batch_reader import read_schemas
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.layout.grid import Grid, plan_shards
from elastic_cp.tensor.local_input import LocalInput
from elastic_cp.tensor.repeats import superseded
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions, Seen
from elastic_cp.tensor.stored.range_rewrite import week_of
from tests.simulation.spills import small_pool
from tests.tensor.feeds import CARDS, MONDAY
from tests.tensor.reading_support import write
from tests.tensor.stored_support import HeldDataset
from tests.tensor.test_blocks import finished
from tests.tensor.test_stored import COLUMNS, PARTS, small  # noqa: F401

KEY = ["card", "transaction"]


def written(folder, rng, key):
    """The rows that count, and their files. A correction may empty a cell or fill it."""
    card, files = CARDS[rng.choice(["hexadecimal", "integer"])], [[] for _ in range(4)]
    may_be_empty = [*COLUMNS[bool(key) :], "riders"]
    for number in range(600):
        time = MONDAY + timedelta(seconds=number * 20 * 86400 // 600 + rng.randrange(60))
        row = {"transaction": number, "card": card(int(40 * rng.random() ** 4)), "time": time}
        row |= {"station": f"S{rng.randrange(5)}", "fare": rng.randrange(3), "riders": rng.randint(1, 3)}
        for place in range(number * 4 // 600, 4):
            files[place].append(row | {name: None for name in may_be_empty if rng.random() < 0.12})
            if not key or rng.random() < 0.7:
                break
    paths = [
        folder / f"{number}.{rng.choice(['parquet', 'csv']) if number else 'parquet'}" for number in range(4)
    ]
    for path, rows in zip(paths, files, strict=True):
        (pq.write_table if path.suffix == ".parquet" else pyarrow.csv.write_csv)(
            pa.Table.from_pylist(rows), path
        )
    for rows in files:
        days = [row["time"].date() for row in rows if row["time"]]
        rows[:] = (row | {"added": (min(days), max(days))} for row in rows)
    return list({row["transaction"]: row for rows in files for row in rows}.values()), paths


def question(rng, rows):
    modes = ["card", *rng.sample(["station", "fare", *PARTS], rng.randint(1, 2))]
    options = {"modes": modes, "where": []} | rng.choice([{"count_rows": True}, {"value": "riders"}])
    if set(modes) & set(PARTS) and rng.random() < 0.5:
        since = MONDAY.date() + timedelta(rng.randrange(10))
        options |= {"since": since, "until": since + timedelta(rng.randrange(10))}
    for name in rng.sample(["card", "station", "fare"], rng.randint(0, 2)):
        labels = list({str(row[name]) for row in rng.choices(rows, k=3) if row[name] is not None} or {"1"})
        options["where"].append(
            {"name": name, "keeps": rng.random() < 0.5, "labels": labels, "is_list": True}
        )
    if "station" in modes and rng.random() < 0.3:
        options["leave_out"] = {"station": ["S0"]}
    return options


def truth(rows, options, *, is_stored=False):
    """The tensor, its incomplete rows, and how many of those were dropped."""
    needed = {mode.partition(":")[0] for mode in options["modes"]} | {options.get("value", "transaction")}
    cells, by_day, dropped = Counter(), Counter(), 0
    for row in rows:
        day = row["time"] and row["time"].date()
        first, last = (day, day) if day else row["added"] if is_stored else (date.min, date.max)
        filled = [own for own in options["where"] if row[own["name"]] is not None]
        if (
            last < options.get("since", last)
            or first > options.get("until", first)
            or any((str(row[own["name"]]) in own["labels"]) != own["keeps"] for own in filled)
            or ("leave_out" in options and row["station"] == "S0")
        ):
            continue
        is_dropped = any(row[name] is None for name in needed)
        if is_dropped or any(own["keeps"] for own in options["where"] if own not in filled):
            by_day[day_of(day) if day and "time" in needed else None] += 1
            dropped += is_dropped
            continue
        cell = (PARTS[mode](row["time"]) if mode in PARTS else row[mode] for mode in options["modes"])
        cells[tuple(map(str, cell))] += row["riders"] if "value" in options else 1
    undated = by_day.pop(None, 0)
    return cells, (incomplete.Incomplete(dict(by_day), undated), dropped)


def counted(seens):
    seen = functools.reduce(operator.or_, seens, Seen())
    return incomplete.of(seen), incomplete.dropped_rows(seen)


def as_text(cells):
    return {tuple(map(str, cell)): value for cell, value in cells.items()}


@pytest.mark.parametrize("seed", range(24))
def test_a_dataset_gives_each_question_the_rows_that_have_its_cells(tmp_path, small, seed):  # noqa: F811
    small(rng := random.Random(seed))
    rows, paths = written(tmp_path, rng, key := KEY if seed % 2 else None)
    dataset = HeldDataset(modes=COLUMNS, key=key, value="riders", drop_incomplete=True)
    for path in paths:
        dataset.add([path], 1)
    if seed % 3 == 0:
        dataset.unload(week_of(day_of(MONDAY.date())) + rng.randrange(3))
        dataset.add(paths, 2)
    if seed % 4 < 2:
        column, label = rng.choice(
            [("station", "S1"), ("fare", 0), ("card", min(row["card"] for row in rows if row["card"]))]
        )
        dataset.erase(column, [str(label)], 2, tombstones=seed % 8 < 4)
        rows = [row for row in rows if row[column] != label]
    assert dataset.record.rows_by_day == Counter(day_of(row["time"].date()) for row in rows if row["time"])
    for options in (question(rng, rows) for _ in range(6)):
        cells, lacking = truth(rows, options, is_stored=True)
        assert as_text(dataset.opened_cells(3, **options)) == as_text(dataset.read_cells(**options)) == cells
        assert counted(unsent.seen for _, unsent in dataset.opened_blocks(2, **options)) == lacking


@pytest.mark.parametrize("seed", range(24))
def test_files_count_the_incomplete_rows_that_are_the_last_of_their_key(tmp_path, seed):
    rng = random.Random(seed)
    rows, _ = written(tmp_path, rng, key := KEY if seed % 4 else None)
    asked = question(rng, rows) | {"key": key, "drop_incomplete": True}
    (cells, lacking), options = truth(rows, asked), InputOptions.for_new_job(asked)
    with thread_pool(1) as pool:
        schema = read_schemas(files := list_files([str(tmp_path)], None), options, pool)
        source = LocalInput(files, schema, options, lambda _: None, pool)
    batches = [placed.batch for piece in source.pieces for placed in source.read(piece, schema)]
    assert (sum(batch.values.sum() for batch in batches), counted(own.seen for own in batches)) == (
        cells.total(),
        lacking,
    )
    if key:  # As a load settles them, in the blocks.
        source.superseded, grid = superseded.NONE, Grid((2, *[1] * (len(schema.modes) - 1)), 0)
        form, memory = (
            RowFormat.for_rows(schema, grid, 4, 600),
            small_pool(2000, room=0) if seed % 2 else None,
        )
        builders = [BlockBuilder(form, block, pool=memory) for block in range(2)]
        for piece in source.pieces:
            for block, chunk in split(source.read(piece, schema), form).items():
                builders[block].add(chunk)
        built, _, _ = finished(builders, schema, grid, plan_shards(grid, grid.counts, 8, 2))
        assert counted(Seen(counts=DayCounts(own.tally.incomplete)) for own in built) == lacking


def test_an_incomplete_row_wins_or_loses_by_the_column_of_order(tmp_path):
    dataset = HeldDataset(
        modes=["card", "station", "fare"], key=KEY, order="version", drop_incomplete=True, count_rows=True
    )
    for name, versions, fare in ("a", [2, 1], None), ("b", [1, 2], "pass"):
        rows = {"card": ["x", "y"], "transaction": [1, 1], "station": [name] * 2, "version": versions}
        dataset.add(
            [write(tmp_path / f"{name}.parquet", rows | {"fare": pa.array([fare] * 2, pa.string())})], 1
        )
    assert dataset.opened_cells(1, modes=["card", "station"]) == {("x", "a"): 1, ("y", "b"): 1}
    assert dataset.opened_cells(1, modes=["card", "fare"]) == {("y", "pass"): 1}


def test_the_reserved_integer_can_still_be_a_label(tmp_path):
    rows = {
        "card": [RESERVED_INTEGER, None, 1],
        "stop": [None, RESERVED_INTEGER, RESERVED_INTEGER],
        "fare": [1, 2, 3],
    }
    dataset = HeldDataset(modes=list(rows), drop_incomplete=True)
    dataset.add([write(tmp_path / "a.parquet", rows)], 1)
    assert dataset.opened_cells(1, modes=["card", "fare"]) == {(RESERVED_INTEGER, 1): 1, (1, 3): 1}
    assert dataset.read_cells(modes=["stop", "fare"]) == {(RESERVED_INTEGER, 2): 1, (RESERVED_INTEGER, 3): 1}


def test_a_footer_stops_no_add(tmp_path):
    text = (
        "time,card,station,riders\n"
        + "".join(f"2025-03-03 08:{n:02},c,S,1\n" for n in range(50))
        + "Total,,,many\n"
    )
    dataset = HeldDataset(modes=["card", "station", "time"], value="riders", drop_incomplete=True)
    dataset.add([write(tmp_path / "a.csv", text)], 1)
    assert dataset.opened_cells(1, modes=["card", "station"]) == {("c", "S"): 50}


def test_rows_without_a_date_are_dropped_with_their_add(tmp_path):
    dataset, days = HeldDataset(modes=COLUMNS, drop_incomplete=True), [0, 7, None, 14]
    for number, day in enumerate(days):
        time = pa.array([None, None if day is None else MONDAY + timedelta(day)], pa.timestamp("s"))
        rows = {"card": ["a", "b"], "station": [f"S{number}"] * 2, "time": time, "fare": [1, 1]}
        dataset.add([write(tmp_path / f"{number}.parquet", rows)], 1)
    for day, left in (0, "0123"), (7, "123"), (8, "3"):
        dataset.drop(day_of(MONDAY.date()) + day, 1)
        cells = dataset.opened_cells(1, modes=["card", "station"])
        assert sorted(station[1] for card, station in cells if card == "a") == list(left)


def test_rows_without_a_date_come_back_when_their_files_are_unloaded(tmp_path):
    rows, paths = written(tmp_path, random.Random(0), None)
    dataset = HeldDataset(modes=COLUMNS, value="riders", drop_incomplete=True)
    dataset.add(paths, 2)
    dataset.unload(week_of(next(own for own in dataset.record.tile_files if own.is_undated).first_day))
    dataset.add(paths, 3)
    asked = {"modes": ["card", "station"], "where": [], "count_rows": True}
    assert as_text(dataset.opened_cells(2, **asked)) == truth(rows, asked)[0]


def test_a_row_group_of_other_days_is_read_for_its_rows_without_a_date(tmp_path):
    rows = {"card": ["a"] * 3, "time": [datetime(2025, 1, 1, 8), None, datetime(2025, 1, 2, 8)]}
    write(tmp_path / "a.parquet", rows)
    asked = {"modes": ["card", "time:hour"], "since": MONDAY.date(), "drop_incomplete": True}
    with thread_pool(1) as pool:
        schema = read_schemas(
            files := list_files([str(tmp_path)], None), options := InputOptions.for_new_job(asked), pool
        )
        source = LocalInput(files, schema, options, lambda _: None, pool)
    assert counted(own.batch.seen for own in source.read(source.pieces[0], schema))[0].undated == 1
