"""Of rows with one key the last counts: from files to blocks, against DuckDB."""

import random
from datetime import datetime, timedelta

import pyarrow as pa
import pytest

from elastic_cp.errors import InputError
from elastic_cp.resources import thread_pool
from elastic_cp.tensor.blocks import builder
from elastic_cp.tensor.days.calendar import joined_hours
from elastic_cp.tensor.input.batch_reader import read_schemas
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid, plan_shards
from elastic_cp.tensor.local_input import LocalInput
from elastic_cp.tensor.repeats import superseded
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.row_format import RowFormat, Settling
from elastic_cp.tensor.source import InputOptions
from tests.simulation.spills import small_pool

from .feeds import write_feed
from .reading_support import cut_finely, read, save, write
from .test_blocks import cells_of, finished


def as_text(cells):
    return {tuple(map(str, cell)): value for cell, value in cells.items()}


@pytest.mark.parametrize("seed", range(64))
def test_the_blocks_hold_what_duckdb_finds(tmp_path, monkeypatch, seed):
    rng, feed = random.Random(-seed), write_feed(tmp_path, seed, taps=500)
    monkeypatch.setattr(builder, "LANE_BYTES", rng.choice([1, 3000, 1 << 30]))
    if seed % 3 == 0:
        cut_finely(monkeypatch)
    files, options = list_files([str(tmp_path)], None), InputOptions.for_new_job(feed.options)
    with thread_pool(1) as pool:
        schema = read_schemas(files, options, pool)
        source = LocalInput(files, schema, options, lambda _: None, pool)
    assert len(source.superseded.positions) == feed.superseded

    names = feed.options["modes"]
    slice_mode = names.index("card") if "card" in names and seed % 5 else rng.randrange(len(names))
    counts = [3 if mode == slice_mode else 1 + (seed % 7 == 0) for mode in range(len(names))]
    grid = Grid(tuple(counts), slice_mode)
    form = RowFormat.for_rows(schema, grid, sum(file.pieces for file in files), grid.blocks << 19)
    if "station" in names and names.index("station") != slice_mode:
        form.vocabularies[names.index("station")] = Labels.from_strings(["S3", "never seen", "S0"])
    if in_buckets := form.settling == Settling.KEEP_LAST:
        source.superseded = superseded.NONE
    memory = small_pool(20_000, room=rng.choice([0, 1500, 30_000])) if seed % 2 else None
    builders = [builder.BlockBuilder(form, block, pool=memory) for block in range(grid.blocks)]
    for piece in rng.sample(source.pieces, len(source.pieces)):
        for block, chunk in split(source.read(piece, schema), form, squeeze=rng.random() < 0.5).items():
            builders[block].add(chunk)

    built, dictionaries, sharding = finished(builders, schema, grid, plan_shards(grid, counts, 8, 2))
    assert as_text(cells_of(built, dictionaries, sharding)) == as_text(feed.entries)
    sizes = [
        sum(len(each.labels.get(mode, ())) for each in dictionaries.values()) for mode in range(len(names))
    ]
    assert tuple(sizes) == feed.shape
    days = joined_hours(day for each in built for day in each.tally.hours)
    assert [(day, own.rows) for day, own in days] == feed.days
    assert sum(each.tally.superseded for each in built) == feed.superseded * in_buckets
    assert sum(each.tally.void for each in built) == feed.dropped * in_buckets


def test_texts_of_a_key_are_not_confused_by_where_one_ends(tmp_path):
    table = {"a": ["x,y", "x", "x,y"], "b": ["z", "y,z", "z"], "card": [1, 1, 1], "stop": ["p", "q", "r"]}
    found = read(write(tmp_path / "a.parquet", table), modes=["card", "stop"], key=["a", "b"])
    assert found.rows == [(1, "q", 1), (1, "r", 1)]


def test_a_key_with_a_time_has_its_fraction_and_matches_across_formats(tmp_path):
    times = [datetime(2025, 3, 3, 8) + timedelta(milliseconds=250 * n) for n in range(3)]
    write(tmp_path / "a.parquet", {"card": [7] * 3, "stop": list("abc"), "time": pa.array(times)})
    save(tmp_path / "b.csv", {"card": [7], "stop": ["z"], "time": ["2025-03-03T08:00:00.25"]})
    found = read(tmp_path, modes=["card", "stop"], key=["card", "time"])
    assert [stop for _, stop, _ in found.rows] == ["a", "c", "z"]


def test_a_row_without_its_key_is_refused_or_dropped(tmp_path):
    path = write(tmp_path / "a.csv", "id,card,stop\n1,a,x\n,b,x\n,c,x\n1,d,x\n")
    with pytest.raises(InputError, match=r"line 3, column 'id'.*--drop-incomplete"):
        read(path, modes=["card", "stop"], key=["id"])
    found = read(path, modes=["card", "stop"], key=["id"], drop_incomplete=True)
    assert (found.rows, found.dropped) == ([("d", "x", 1)], 2)


def test_a_file_that_was_sent_twice_counts_once_under_a_key(tmp_path):
    for name in ("a.csv", "a.csv.gz", "b.csv"):
        write(tmp_path / name, "id,card,stop\n1,a,x\n2,b,x\n")
    assert len(read(tmp_path, modes=["card", "stop"], key=["id"]).rows) == 2


def test_a_key_may_have_a_date_where_rows_are_dropped(tmp_path):
    rows = ["2025-03-03,1,A,Mill", "2025-03-03,2,B,", "2025-03-04,1,A,Pier", "2025-03-03,1,C,Quay"]
    path = write(tmp_path / "a.csv", "day,number,card,station\n" + "\n".join(rows) + "\n")
    found = read(path, modes=["card", "station"], key=["day", "number"], drop_incomplete=True)
    assert [tuple(row[:2]) for row in found.rows] == [("A", "Pier"), ("C", "Quay")]
