"""Input that can still exceed `--memory`. See journal/bugs/memory-is-still-exceeded.md."""

from datetime import timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.tensor.stored import writing
from elastic_cp.tensor.stored.file_format import Index
from tests.tensor.feeds import MONDAY
from tests.tensor.stored_support import HeldDataset

ROWS = 1000
pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="these are held whole")


def taps(folder, week, cards=100):
    numbers = range(week * ROWS, (week + 1) * ROWS)
    columns = {
        "card": [number % cards for number in numbers],
        "transaction": [f"urn:example:tap:{number:032}" for number in numbers],
        "time": [MONDAY + timedelta(weeks=week, seconds=number) for number in numbers],
    }
    pq.write_table(pa.table(columns), path := folder / f"{week}.parquet")
    return path


def test_one_cards_week_is_cut_into_tiles(monkeypatch, tmp_path):
    monkeypatch.setattr(writing, "TILE_ROWS", ROWS // 10)
    dataset = HeldDataset(modes=["card", "time"])
    dataset.add([taps(tmp_path, 0, cards=1)], 1)
    (file,) = dataset.record.tile_files
    assert Index.decode(dataset.files[file.file.name][-file.index_bytes :]).tiles["rows"].max() < ROWS
