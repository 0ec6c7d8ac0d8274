"""Keys of over 40 bytes match exactly, and are never all in memory."""

import random
import tracemalloc
from datetime import timedelta

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from elastic_cp.protocol.changes import rewriter
from elastic_cp.tensor.blocks import builder
from elastic_cp.tensor.input import small_files
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.scatter import row_format
from elastic_cp.tensor.stored import file_writer, long_keys, range_rewrite
from elastic_cp.tensor.stored.file_format import Heads
from tests.simulation.spills import small_pool
from tests.tensor import feeds, test_keys
from tests.tensor.stored_support import ME, HeldDataset
from tests.tensor.test_giant_slices import builder_of

KEY_BYTES = 200
TRANSACTIONS = {
    "of one length": lambda n: f"urn:example:tap:{n:032}",
    "of any length": lambda n: f"é-{n:x}".rjust(n % 300, "z"),
    "seldom long": lambda n: f"T-{n}" + "z" * 50 * (n % 170 == 0),
    "hexadecimal": lambda n: f"{n:08x}".rjust(79 + n % 4, "f"),
}


@pytest.fixture(autouse=True)
def long_transactions(monkeypatch):
    monkeypatch.setattr(feeds, "TRANSACTIONS", TRANSACTIONS)


@pytest.mark.parametrize("seed", range(100, 132))
def test_a_fit_has_what_duckdb_finds(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(small_files, "SMALL_BYTES", 1000)  # A small file is one piece, however fine.
    test_keys.test_the_blocks_hold_what_duckdb_finds(tmp_path, monkeypatch, seed)


@pytest.mark.parametrize("seed", range(32))
def test_a_dataset_has_what_duckdb_finds(tmp_path, monkeypatch, seed):
    rng, modes = random.Random(-seed), feeds.CHOICES_OF_MODES[0]
    feed = feeds.write_feed(tmp_path, seed, taps=600, key=feeds.KEYS[seed % 2 * 2], modes=modes)
    for module, name, sizes in [
        (builder, "LANE_BYTES", [1, 9000]),
        (row_format, "BUCKET_ROWS", [15]),
        (range_rewrite, "STEP_ROWS", [70]),
        (rewriter, "PORTION_ROWS", [500]),
        (file_writer, "TILE_ROWS", [15, 70]),
        (file_writer, "TILE_KEY_BYTES", [300, 3000]),
        (long_keys, "RUN_ROWS", [1, 7]),
    ]:
        monkeypatch.setattr(module, name, rng.choice([*sizes, getattr(module, name)]))
    stored = {
        name: feed.options.pop(name)
        for name in {"key", "value", "count_rows", "drop_incomplete"} & {*feed.options}
    }
    dataset, paths = (
        HeldDataset(modes=["card", "station", "time", "fare"], **stored),
        sorted(tmp_path.iterdir()),
    )
    dataset.pool = small_pool(10**6, room=rng.choice([0, 20_000, 10**6]))
    rng.shuffle(paths)
    while paths:
        dataset.add([paths.pop() for _ in range(rng.randint(1, len(paths)))], rng.randint(1, 3))
    for cells in (dataset.opened_cells(2, **feed.options), dataset.read_cells(**feed.options)):
        assert test_keys.as_text(cells) == test_keys.as_text(feed.entries)


@pytest.mark.parametrize("seed", range(20))
def test_a_list_of_format_1_gives_each_tiles_keys(seed):
    rng, texts = np.random.default_rng(seed), ["", *map(TRANSACTIONS["of any length"], range(3000))]
    tiles = [rng.integers(0, end, rng.choice([1, 900])) for end in rng.integers(1, len(texts) + 1, 6)]
    listed = Heads(Labels.from_strings(texts), np.empty(0, np.uint8)).pack()
    found = [own.to_list() for own in long_keys.from_list(listed, lambda: tiles)]
    assert found == [[texts[code] for code in codes] for codes in tiles]


def taps(folder, week, rows):
    rng = np.random.default_rng(week)
    keys = np.frombuffer(rng.bytes(rows * KEY_BYTES // 2).hex().encode(), f"S{KEY_BYTES}")
    columns = {name: rng.integers(0, 5000, rows) for name in ("card", "stop")}
    columns |= {
        "tap": pa.array(keys).cast(pa.string()),
        "time": [feeds.MONDAY + timedelta(weeks=week)] * rows,
    }
    pq.write_table(pa.table(columns), path := folder / f"{week}.parquet", row_group_size=5000)
    return path


def peak_bytes(work):
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_a_fit_keeps_no_list_of_its_keys(tmp_path):
    made = builder_of(taps(tmp_path, 0, 1000), None, modes=["card", "stop", "time:date"], key=["card", "tap"])
    assert (
        len(made._lanes.labels(made._form.body.index(row_format.Field("key", row_format.Coding.TEXTS)))) == 1
    )


def test_an_add_holds_a_fraction_of_the_stored_keys(tmp_path, monkeypatch):
    monkeypatch.setattr(file_writer, "TILE_KEY_BYTES", 1 << 16)
    dataset, weeks, rows = HeldDataset(modes=["card", "stop", "time"], key=["card", "tap"]), 8, 20_000
    for week in range(weeks):
        dataset.add([taps(tmp_path, week, rows)], 1)
    dataset.host.me, path = replace(ME, memory_bytes=10**7), taps(tmp_path, weeks, 1000)
    assert peak_bytes(lambda: dataset.add([path], 1)) < weeks * rows * KEY_BYTES / 3
