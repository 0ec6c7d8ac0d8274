"""The sums by day and label, against those of pandas, on every way by which tiles are opened."""

import itertools

import numpy as np
import pandas as pd
import pytest
from msgspec.structs import replace

from elastic_cp.client.options import with_list_read
from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.protocol.core import stored_format
from elastic_cp.protocol.load.sums import total_of
from elastic_cp.resources import thread_pool
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.input.batch_reader import read_piece, read_schemas
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import of_piece
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions
from elastic_cp.tensor.sums import tables
from elastic_cp.tensor.sums.outages import with_outages
from elastic_cp.tensor.sums.tables import DAY, HOUR, planned
from elastic_cp.tensor.sums.tally import summed_modes
from elastic_cp.tensor.tiles import tile_buffer
from tests.simulation.spills import small_pool

from .stored_support import HeldDataset

MONDAY = pd.Timestamp("2025-03-03")
MODES = ["card", "station", "time:hour-of-week", "fare"]


def taps(seed, rows=6000, stations=12, cards=300):
    random = np.random.default_rng(seed)
    return pd.DataFrame(
        {
            "card": np.char.add("C", (random.zipf(1.3, rows) % cards).astype(str)),
            "station": np.char.add("S", (random.zipf(1.2, rows) % stations).astype(str)),
            "time": MONDAY + pd.to_timedelta(random.integers(0, 16 * 86400, rows), unit="s"),
            "fare": random.integers(0, 3, rows),
            "tap": random.integers(0, rows, rows),
            "cents": random.choice([0, 1.25, 300, -2], rows),
        }
    )


def loaded(path, rows, counts=(1, 1, 1, 1), slice_mode=0, pool=None, public=(), **options):
    """The sums of all blocks, the schema and the options."""
    rows.to_parquet(path, index=False)
    files, options = list_files([str(path)], None), InputOptions.for_new_job({"modes": MODES} | options)
    with thread_pool(1) as threads:
        schema = read_schemas(files, options, threads)
    form = RowFormat.for_rows(schema, Grid(counts, slice_mode), files[0].pieces, 1 << 19)
    form = replace(form, summed=summed_modes(schema, slice_mode, public))
    builders = [BlockBuilder(form, block, pool=pool) for block in range(form.grid.blocks)]
    for piece in range(files[0].pieces):
        read = read_piece(files[0], piece, schema, options, lambda _: None)
        for block, chunk in split(of_piece(read, piece, piece), form).items():
            builders[block].add(chunk)
    return total_of([stored_format.pack(each.sums()) for each in builders], len(builders)), schema, options


def assert_exact(sums, rows, value=None):
    rows = rows.assign(value=rows[value] if value else 1)
    rows[DAY], rows[HOUR] = (rows.time - pd.Timestamp(0)).dt.days, rows.time.dt.hour
    assert sums.tables
    for table in sums.tables:
        cells = itertools.product(*(sums.labels[axis].to_list() for axis in table.axes))
        found = {cell: own for cell, own in zip(cells, table.values.ravel().tolist(), strict=True) if own}
        grouped = rows.groupby(list(table.axes)).value.sum().to_frame().reset_index()
        assert found == {tuple(cell): own for *cell, own in grouped.itertuples(index=False) if own}


@pytest.mark.parametrize("value", [None, "cents"])
@pytest.mark.parametrize("counts", [(1, 1, 1, 1), (5, 1, 1, 1), (2, 3, 2, 1)])
def test_the_sums_of_files_are_exact(tmp_path, counts, value):
    sums, *_ = loaded(tmp_path / "a.parquet", rows := taps(0), counts, value=value, count_rows=not value)
    assert [table.axes for table in sums.tables] == [(DAY, HOUR, "station", "fare")]
    assert_exact(sums, rows, value)


def test_only_the_fitted_rows_are_summed(tmp_path):
    options = {"key": ["card", "tap"], "until": "2025-03-16", "leave_out": {"station": ["S1"]}}
    sums, *_ = loaded(tmp_path / "a.parquet", rows := taps(1), (3, 1, 1, 1), count_rows=True, **options)
    rows = rows.drop_duplicates(["card", "tap"], keep="last")
    assert_exact(sums, rows[(rows.time < "2025-03-17") & (rows.station != "S1")])
    assert "S1" not in sums.labels["station"].to_list()


@pytest.mark.parametrize("seed", range(24))
def test_tables_get_coarser_as_they_grow_and_stay_exact(tmp_path, monkeypatch, seed):
    random = np.random.default_rng(seed)
    monkeypatch.setattr(tables, "MOST_CELLS", most := int(random.choice([400, 1500, 5000])))
    monkeypatch.setattr(tables, "MOST_HOURLY_CELLS", int(random.choice([300, 1500])))
    rows, slice_mode = taps(seed, stations=int(random.choice([5, 40, 600]))), seed % 3
    counts = tuple(3 if mode == slice_mode else 1 for mode in range(4))
    sums, *_ = loaded(tmp_path / "a.parquet", rows, counts, slice_mode, count_rows=True)
    assert_exact(sums, rows)
    assert max(table.values.size for table in sums.tables) <= max(most, 1500)
    assert sums.over(DAY, "fare") is not None
    assert sums.over(DAY, HOUR) is not None


def test_the_long_mode_has_an_axis_only_if_it_names_nobody(tmp_path):
    path, rows = tmp_path / "a.parquet", taps(2)
    assert "card" not in loaded(path, rows, count_rows=True)[0].labels
    assert "station" in loaded(path, rows, slice_mode=1, count_rows=True)[0].labels
    assert_exact(sums := loaded(path, rows, public=["Card"], count_rows=True)[0], rows)
    assert "card" in sums.labels


@pytest.mark.parametrize("slice_mode", [0, 1, 2])
def test_cells_that_are_opened_in_parts_are_summed_alike(tmp_path, monkeypatch, slice_mode):
    monkeypatch.setattr(tile_buffer, "LEAST_OPENED_ROWS", 200)
    rows = taps(3, stations=2, cards=2).assign(fare=0)
    rows["time"] = rows.time.dt.floor("D") + pd.Timedelta(hours=8)
    pool, modes = small_pool(10**4, disk=SpillFolder(tmp_path)), ["card", "station", "time:hour", "fare"]
    options = {"modes": modes, "value": "cents", "allow_overlap": True}
    sums, *_ = loaded(tmp_path / "a.parquet", rows, slice_mode=slice_mode, pool=pool, **options)
    assert_exact(sums, rows, "cents")


@pytest.mark.parametrize("value", [None, "cents"])
def test_the_sums_of_a_datasets_window_are_exact(tmp_path, value):
    rows = taps(4, rows=20_000)
    dataset = HeldDataset(modes=["card", "station", "time", "fare"], key=["card", "tap"], value=value)
    for number, part in enumerate((rows[:12_000], rows[12_000:])):
        part.to_parquet(path := tmp_path / f"{number}.parquet", index=False)
        dataset.add([path], 2)
    dataset.erase("card", ["C1"], 2)
    options = {"modes": MODES, "since": "2025-03-05", "until": "2025-03-15", "leave_out": {"station": ["S2"]}}
    sums = tables.total(opened.sums for opened, _ in dataset.opened_blocks(3, **options))
    rows = rows.drop_duplicates(["card", "tap"], keep="last").query("card != 'C1' and station != 'S2'")
    assert_exact(sums, rows[rows.time.between("2025-03-05", "2025-03-16", inclusive="left")], value)


def test_a_full_window_has_three_small_tables():
    sizes = {DAY: 56, HOUR: 24, "station": 12_000, "fare": 9}
    assert set(planned(sizes, 32)) == {(DAY, "station", "fare"), (HOUR, "station"), (DAY, HOUR, "fare")}
    assert planned(sizes, 512) == planned(sizes, 32, has_outages=False)
    assert set(planned(sizes, 512)) == {(DAY, "station"), (HOUR, "station"), (DAY, HOUR, "fare")}


@pytest.mark.parametrize("day_starts", [None, "04:00"])
def test_outages_mark_the_cells_that_they_touch(tmp_path, day_starts):
    outages = [
        {"station": "S1", "start": "2025-03-04 06:00", "end": "2025-03-04 07:30"},
        {"station": "Dark", "start": "2025-03-01", "end": "2025-04-01"},
        {"station": None, "start": "2025-03-06 02:00", "end": "2025-03-06 03:00"},
    ]
    given = with_list_read({"unknown": outages, "day_starts": day_starts}, InputOptions())
    sums, schema, options = loaded(tmp_path / "a.parquet", taps(5), count_rows=True, **given)
    sums = with_outages(sums, schema, options, None)
    stations, first = sums.labels["station"].to_list(), (MONDAY - pd.Timestamp(0)).days
    unknown = sums.table("station", DAY, HOUR).unknown
    night = first + (2 if day_starts else 3), 2

    def cells_of(station):
        days, hours = np.nonzero(unknown[stations.index(station)])
        return {*zip(sums.labels[DAY].values[days].tolist(), hours.tolist(), strict=True)}

    assert cells_of("S0") == {night}
    assert cells_of("S1") == {night, (first + 1, 6), (first + 1, 7)}
    assert unknown[stations.index("Dark")].all()


def test_a_label_whose_signed_values_cancel_in_one_table_stays_in_the_others(tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "MOST_HOURLY_CELLS", 400)
    monkeypatch.setattr(tables, "MOST_CELLS", 1000)
    times = [MONDAY, MONDAY + pd.Timedelta(days=1)]
    quiet = pd.DataFrame({"card": "C1", "station": "Quiet", "time": times, "fare": 0, "cents": [5.0, -5.0]})
    rows = pd.concat([taps(5).assign(time=lambda own: MONDAY + (own.time - MONDAY) * 2), quiet])
    sums, *_ = loaded(tmp_path / "a.parquet", rows, value="cents")
    assert {(HOUR, "station"), (DAY, "station")} <= {table.axes for table in sums.tables}
    assert_exact(sums, rows, "cents")


def test_a_long_mode_without_labels_so_far_allows_no_table_of_all_modes():
    assert max(map(len, planned(dict.fromkeys("abcdef", 3000) | {"origin": 0}))) == 1
