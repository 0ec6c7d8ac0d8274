"""What a spilled block allocates while it is opened. The native code's buffers are not traced."""

import tracemalloc

import numpy as np
import pytest
from msgspec.structs import astuple

from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.resources import thread_pool
from elastic_cp.tensor.blocks.builder import BlockBuilder, content_hash
from elastic_cp.tensor.input.batch_reader import read_piece, read_schemas
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import of_piece
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.tiles import tile_buffer
from tests.simulation.spills import small_pool

from .reading_support import write

ROWS, BUDGET = 4_000_000, 5_000_000


def builder_of(path, pool, **options):
    files, options = list_files([str(path)], None), InputOptions.for_new_job(options)
    with thread_pool(1) as threads:
        schema = read_schemas(files, options, threads)
    form = RowFormat.for_rows(schema, Grid((1, 1, 1), 0), files[0].pieces, files[0].rows)
    builder = BlockBuilder(form, 0, pool=pool)
    for piece in range(files[0].pieces):
        for batch in of_piece(read_piece(files[0], piece, schema, options, lambda _: None), piece, piece):
            builder.add(*split([batch], form).values())
    return builder


@pytest.mark.parametrize("seed", range(12))
def test_a_bucket_that_is_opened_in_parts_gives_the_same_block(tmp_path, seed):
    random, rows = np.random.default_rng(seed), 90_000
    cards = random.integers(0, 500, rows) * (random.random(rows) < random.choice([0.01, 0.5]))
    columns = {
        "card": cards.astype(str) if seed % 2 else cards,
        "stop": random.integers(0, random.choice([1, 30, 70_000]), rows),
        "time": np.datetime64("2025-03-03", "s") + 600 * random.integers(0, 1000, rows),
        "tap": random.integers(0, rows, rows),
        "riders": random.choice([[1], [0, 1, 300], [-0.1, 0.1, 7.3]][seed // 4], rows),
    }
    options = {"modes": ["card", "stop", "time:hour"], "key": ["card", "tap"] if seed % 4 < 2 else None}
    path, found = write(tmp_path / "taps.parquet", columns), []
    for pool in (None, small_pool(10**6, disk=SpillFolder(tmp_path))):
        opened = builder_of(path, pool, value="riders", **options)._open()
        tally = opened.tally.repeats, opened.tally.superseded, opened.tally.equals.rows
        found.append((content_hash(opened.block), tally, [own.to_list() for own in opened.labels]))
        found.append(np.concatenate(opened.margins))
    assert found[0] == found[2]
    np.testing.assert_allclose(found[1], found[3])


@pytest.mark.parametrize("seed", range(15))
def test_giant_cells_give_the_same_block_and_counts(tmp_path, monkeypatch, seed):
    random, rows = np.random.default_rng(seed), 6000
    monkeypatch.setattr(tile_buffer, "LEAST_OPENED_ROWS", 200)
    is_apart = random.random(rows) < random.choice([0, 0.001, 0.3])
    values = [
        [1],
        [0],
        [0, 1, 300],
        [-0.5, 0.5],
        random.normal(size=3000) * 10.0 ** random.integers(0, 9, 3000),
    ]
    columns = {
        "card": random.integers(0, 500, rows) * is_apart,
        "stop": random.integers(0, random.choice([1, 3]), rows),
        "time": np.datetime64("2025-03-03", "s") + random.integers(0, random.choice([1, 3600]), rows),
        "tap": random.integers(0, rows, rows),
        "riders": np.where(np.arange(rows) < 1000 * (seed > 5), 2, random.choice(values[seed // 3], rows)),
        "kind": random.choice(["tap", "test"], rows, p=[0.9, 0.1]),
    }
    columns["time"] += 86400 * random.integers(0, 3, rows) + 3600
    options = {"modes": ["card", "stop", "time:hour"], "key": ["card", "tap"] if seed % 3 == 0 else None}
    path, exact, close = write(tmp_path / "taps.parquet", columns, row_group_size=1000), [], []
    for pool in (None, small_pool(10_000, disk=SpillFolder(tmp_path))):
        opened = builder_of(
            path,
            pool,
            value="riders",
            where=[{"name": "kind", "labels": ["tap"], "is_list": False, "keeps": True}],
            **options,
        )._open()
        tally = opened.tally
        counts = tally.repeats, tally.superseded, tally.void, *astuple(tally.equals)
        exact.append((content_hash(opened.block), counts, [own.to_list() for own in opened.labels]))
        close.append(np.concatenate([*opened.margins, *(day for _, day in tally.hours)]))
    np.testing.assert_equal(*exact)
    np.testing.assert_allclose(*close)


@pytest.mark.parametrize("cash_share", [0, 0.8])
def test_a_block_is_opened_within_its_budget(tmp_path, cash_share):
    random = np.random.default_rng(0)
    columns = {name: random.integers(0, 2000, ROWS) for name in ("card", "stop", "line")}
    columns["card"][random.random(ROWS) < cash_share] = 0
    assert_opened_within_the_budget(tmp_path, columns)


def test_the_rows_of_one_cell_are_opened_within_the_budget(tmp_path):
    columns = {name: np.arange(ROWS) // (ROWS - 1) for name in ("card", "stop", "line")}
    assert_opened_within_the_budget(tmp_path, columns)


def assert_opened_within_the_budget(tmp_path, columns):
    pool = small_pool(BUDGET, disk=SpillFolder(tmp_path))
    builder = builder_of(write(tmp_path / "taps.parquet", columns), pool, modes=list(columns))
    tracemalloc.start()
    try:
        builder.sort()
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < BUDGET
