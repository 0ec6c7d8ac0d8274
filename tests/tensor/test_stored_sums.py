"""A block is the same whether its sums come from its files or from its rows."""

import random

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.changes import rewriter
from elastic_cp.protocol.load import opener
from elastic_cp.tensor.blocks import tile_opener
from elastic_cp.tensor.days.calendar import date_of
from elastic_cp.tensor.scatter import row_format
from elastic_cp.tensor.stored import file_sums, file_writer, range_rewrite, window_opener
from elastic_cp.tensor.sums import tables
from tests.tensor.stored_support import HeldDataset
from tests.tensor.test_stored_bulk import MODES, MONDAY, deliveries
from tests.tensor.test_stored_events import described

WEEKLY = ["card", "station", "time:hour-of-week", "fare"]
QUESTIONS = [
    {"modes": WEEKLY},
    {"modes": ["time:15min", "card", "station"]},
    {"modes": ["card", "time:date"]},
    {"modes": ["fare", "card"]},
    {"modes": ["fare", "card", "station"]},
    {"modes": WEEKLY, "day_starts": "03:00"},
    {"modes": WEEKLY, "since": date_of(MONDAY + 3), "until": date_of(MONDAY + 22)},
    {"modes": WEEKLY, "where": [{"name": "station", "keeps": False, "labels": ["other"], "is_list": False}]},
]


@pytest.mark.parametrize("seed", range(4))
def test_both_ways_agree(tmp_path, monkeypatch, seed):
    """Some rows are cancelled or void, and with odd seeds some buckets go the general way."""
    monkeypatch.setattr(file_sums, "LEAST_ROWS_A_CELL", 0)
    monkeypatch.setattr(file_sums, "MOST_SHARE", 1000)
    monkeypatch.setattr(tables, "MOST_HOURLY_CELLS", [1 << 20, 6000][seed // 2])
    held = HeldDataset(modes=MODES, drop_incomplete=True, key=["card", "id"])
    for paths in deliveries(tmp_path, random.Random(seed), 7):
        held.add(paths, 2)
    held.erase("card", ["C1"], 2, tombstones=True)
    if seed % 2:
        monkeypatch.setattr(tile_opener, "most_opened_rows", lambda _: 200)
        for module in (opener, window_opener):
            monkeypatch.setattr(module, "BUCKET_ROWS", 300)

    def blocks():
        counts = ((count, own) for count in (1, 3) for own in QUESTIONS)
        return [described(*block) for count, own in counts for block in held.opened_blocks(count, **own)]

    served, add_file = [], file_sums.add_file
    monkeypatch.setattr(file_sums, "add_file", lambda *own: served.append(add_file(*own)) or served[-1])
    found = blocks()
    assert {*served} == {True, False}
    monkeypatch.setattr(file_sums, "add_file", lambda *_: False)
    assert found == blocks()


@pytest.mark.parametrize("share", [0.3, 0.45, 0.6, 0.9])
def test_a_range_ends_with_no_small_file(tmp_path, monkeypatch, share):
    """It would have no sums, so that every fit would count its rows."""
    rng, count = np.random.default_rng(0), 60_000
    columns = {"card": rng.integers(3000, size=count), "station": rng.integers(99, size=count)}
    columns["time"] = np.datetime64("2025-03-03", "s") + rng.integers(7 * 86400, size=count)
    pq.write_table(pa.table(columns), path := tmp_path / "taps.parquet")
    monkeypatch.setattr(row_format, "BUCKET_ROWS", 500)
    monkeypatch.setattr(rewriter, "PORTION_ROWS", 10_000)
    monkeypatch.setattr(file_writer, "TILE_ROWS", 100)

    def sizes():
        (held := HeldDataset(modes=list(columns))).add([path], 1)
        return [own.file.stored.size for own in held.record.tile_files]

    monkeypatch.setattr(range_rewrite, "FILE_BYTES", usual := int(share * sum(sizes())))
    found = sizes()
    assert 0.75 * usual < min(found) and max(found) < 2 * usual
