"""A dataset's files follow its rows, and neither the nodes nor their memory."""

import errno
import random
from datetime import timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.protocol.changes import rewriter
from elastic_cp.protocol.windows import extent
from elastic_cp.tensor.stored import file_writer
from tests.simulation.spills import SpillDisk, small_pool
from tests.tensor.feeds import MONDAY
from tests.tensor.stored_support import HeldDataset

MODES, WEEKS = ["card", "station", "time:date"], 10


def taps(path, weeks, count=3000):
    draw = random.Random(path.name)
    rows = [
        {
            "card": draw.randrange(1000),
            "station": draw.randrange(9),
            "time": MONDAY + timedelta(weeks=draw.choice(weeks), seconds=draw.randrange(7 * 86400)),
        }
        for _ in range(count)
    ]
    pq.write_table(pa.Table.from_pylist(rows), path)
    return path


@pytest.mark.parametrize("refusal", [0, errno.ENOSPC])
def test_many_weeks_in_little_memory_get_a_file_each_if_the_disk_takes_spills(tmp_path, monkeypatch, refusal):
    roomy, cramped = (HeldDataset(modes=["card", "station", "time"]) for _ in range(2))
    roomy.add([path := taps(tmp_path / "taps.parquet", range(WEEKS))], 1)
    roomy.erase("card", list(map(str, range(100))), 1)
    monkeypatch.setattr(file_writer, "TILE_ROWS", 10)
    monkeypatch.setattr(rewriter, "PORTION_ROWS", 500)
    monkeypatch.setattr(rewriter, "MOST_HELD_BYTES", 2000)
    cramped.pool = small_pool(disk=SpillDisk(refusal=lambda: refusal))
    cramped.add([path], 1)
    assert (len(cramped.record.tile_files) == WEEKS) == (not refusal)
    cramped.erase("card", list(map(str, range(100))), 1)
    assert (len(cramped.record.tile_files) == WEEKS) == (not refusal)
    assert cramped.opened_cells(3, modes=MODES) == roomy.opened_cells(3, modes=MODES)


def test_an_add_merges_the_files_that_were_written_for_each_of_many_nodes(tmp_path, monkeypatch):
    dataset = HeldDataset(modes=["card", "station", "time"])
    dataset.add([taps(tmp_path / "1.parquet", range(3))], 32)
    before = dataset.opened_cells(3, modes=MODES)
    monkeypatch.setattr(extent, "MOST_RANGES", 4)
    dataset.add([taps(tmp_path / "2.parquet", [3])], 4)
    assert len(dataset.record.tile_files) == 4 * 4
    assert before.items() < dataset.opened_cells(3, modes=MODES).items()
