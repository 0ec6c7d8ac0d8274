"""A card with more rows than a change unpacks at once."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.protocol.changes import compaction
from elastic_cp.protocol.windows import parts
from elastic_cp.tensor.blocks import builder
from elastic_cp.tensor.stored import giants, range_rewrite, window_opener
from elastic_cp.tensor.tiles import tile_buffer
from tests.simulation.spills import small_pool
from tests.tensor import feeds, test_long_keys, test_stored
from tests.tensor.reading_support import write
from tests.tensor.stored_support import HeldDataset

small = test_stored.small


def make_giants(monkeypatch, seed):
    rng = random.Random(seed)
    most = rng.choice([6, 12, 30])
    monkeypatch.setattr(giants, "most_rows", lambda _: most)
    monkeypatch.setattr(giants, "PARTS", rng.choice([2, 5]))


def spilling(**options):
    dataset = HeldDataset(**options)
    dataset.pool = small_pool(10**6)
    return dataset


@pytest.mark.parametrize("seed", range(38, 46))
def test_any_history_keeps_exactly_the_rows_that_count(tmp_path, monkeypatch, small, seed):
    make_giants(monkeypatch, seed)
    monkeypatch.setattr(test_stored, "HeldDataset", spilling)
    test_stored.test_any_history_keeps_exactly_the_rows_that_count(tmp_path, small, seed)


@pytest.mark.parametrize("seed", range(60, 66))
def test_any_history_holds_with_giants_in_several_files_and_all_spilled(tmp_path, monkeypatch, small, seed):
    def tiny(**options):
        dataset = HeldDataset(**options)
        dataset.pool = small_pool(20 * tile_buffer.BUDGET_BYTES_A_ROW)
        dataset.pool_for_loading = lambda *_: dataset.pool
        return dataset

    make_giants(monkeypatch, seed)
    monkeypatch.setattr(range_rewrite, "FILE_BYTES", 200)
    monkeypatch.setattr(parts, "SPILLED_SHARE", 0)
    monkeypatch.setattr(parts, "SPILLED_AT_ONCE", 50)
    monkeypatch.setattr(tile_buffer, "LEAST_OPENED_ROWS", 20)
    monkeypatch.setattr(window_opener, "BUCKET_ROWS", 10)
    monkeypatch.setattr(test_stored, "HeldDataset", tiny)
    test_stored.test_any_history_keeps_exactly_the_rows_that_count(tmp_path, small, seed)


@pytest.mark.parametrize("seed", range(40, 56))
def test_a_dataset_has_what_duckdb_finds(tmp_path, monkeypatch, seed):
    make_giants(monkeypatch, seed)
    monkeypatch.setattr(
        feeds, "CARDS", {"text": lambda n: "CASH" if n % 2 else f"c{n}", "few": lambda n: n % 3}
    )
    test_long_keys.test_a_dataset_has_what_duckdb_finds(tmp_path, monkeypatch, seed)


def taps(path, rows, first=0):
    rng = np.random.default_rng(0)
    columns = {
        "card": rng.integers(0, 500, rows) * (rng.random(rows) < 0.02),
        "stop": rng.integers(0, 9, rows),
    }
    columns["time"] = np.datetime64("2025-03-03", "s") + rng.integers(0, rows // 2, rows)
    return write(path, columns | {"tap": first + np.arange(rows)})


def test_one_cards_week_is_cut_into_files(monkeypatch, tmp_path):
    for module in (range_rewrite, compaction):
        monkeypatch.setattr(module, "FILE_BYTES", 10_000)
    monkeypatch.setattr(compaction.extent, "FILE_BYTES", 10_000)
    dataset = spilling(modes=["card", "stop", "time"])
    dataset.add([taps(tmp_path / "taps.parquet", 30_000)], 1)
    assert max(map(len, dataset.files.values())) < 3 * range_rewrite.FILE_BYTES
    files = dataset.record.tile_files
    assert not list(compaction.due(files))
    few = replace(files[0].file, stored=replace(files[0].file.stored, size=40))
    assert not list(compaction.due([replace(own, cancelled=few) for own in files]))
    assert list(compaction.due([replace(own, cancelled=own.file) for own in files]))


def test_a_fit_does_not_hold_all_packed_rows_of_a_card(monkeypatch, tmp_path):
    monkeypatch.setattr(window_opener, "BUCKET_ROWS", 10_000)
    monkeypatch.setattr(parts, "SPILLED_AT_ONCE", 100_000)
    rows, rng = 1_000_000, np.random.default_rng(0)
    columns = {"card": rng.integers(0, 500, rows) * (rng.random(rows) < 0.01)}
    columns |= {"stop": rng.integers(0, 300, rows), "fare": rng.random(rows)}
    dataset = HeldDataset(modes=["card", "stop"], value="fare")
    dataset.pool = small_pool(80_000_000, disk=SpillFolder(tmp_path))
    dataset.add([write(tmp_path / "taps.parquet", columns)], 1)
    dataset.pool_for_loading = lambda *_: small_pool(5_000_000, disk=SpillFolder(tmp_path))
    assert test_long_keys.peak_bytes(lambda: list(dataset.opened_blocks(1))) < 5_000_000


def test_equal_rows_are_counted_as_with_ample_memory(tmp_path):
    paths, found = [taps(tmp_path / f"{rows}.parquet", rows) for rows in (20_000, 30_000)], []
    for make in (HeldDataset, spilling):
        dataset = make(modes=["card", "stop", "time"])
        counts = [dataset.add([path], 1)[0].counts for path in paths]
        found.append([(own.equals.rows, own.equal_to_stored, own.rows_by_day) for own in counts])
    assert found[0] == found[1]
    assert all(found[0][1])


@pytest.mark.parametrize("key", [None, ["card", "tap"]])
def test_a_change_does_not_unpack_all_rows_of_a_card(tmp_path, monkeypatch, key):
    """Unpacked, a row takes over 100 bytes. The stored files and the add's tiles are counted too."""
    rows, peaks, change = 600_000, [], HeldDataset._change
    monkeypatch.setattr(builder, "LANE_BYTES", 1)

    def measured(*arguments, **options):
        peaks.append(test_long_keys.peak_bytes(lambda: change(*arguments, **options)))

    monkeypatch.setattr(HeldDataset, "_change", measured)
    monkeypatch.setattr(giants, "PARTS", 32)
    dataset = HeldDataset(modes=["card", "stop", "time"], key=key)
    dataset.pool = small_pool(80_000_000, disk=SpillFolder(tmp_path))
    for night in range(2):
        dataset.add([taps(tmp_path / f"{night}.parquet", rows, night * rows // 2)], 1)
    assert max(peaks) < 60 * rows
