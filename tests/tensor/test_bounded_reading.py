"""Input that once took memory in proportion to its size."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.tensor.blocks import settled
from elastic_cp.tensor.input.formats.parquet import ParquetTable
from elastic_cp.tensor.repeats.superseded import Superseded
from elastic_cp.tensor.source import InputOptions
from tests.simulation.spills import SpillDisk, small_pool


@pytest.mark.parametrize("seed", range(3))
def test_superseded_rows_are_spilled_and_come_back_by_piece(monkeypatch, seed):
    monkeypatch.setattr(settled, "RUN_ROWS", 10_000)
    monkeypatch.setattr(settled, "PAGE_ROWS", 1000)
    rng, disk = np.random.default_rng(seed), SpillDisk()
    rows = rng.permutation(200_000)
    every = Superseded.of(rows % 50, rows // 50)
    kept = settled.Settled(small_pool(disk=disk))
    for bucket in np.array_split(every.positions, 77):
        kept.add(Superseded(bucket))
    kept.end_run()
    assert disk.written == every.positions.nbytes
    for count in (0, 1, 7, 60):
        pieces = rng.permutation(60)[:count].tolist()
        wanted = Superseded.union([every]).of_pieces(pieces)
        assert np.array_equal(kept.of_pieces(pieces).positions, wanted.positions)


def test_a_batch_of_many_columns_has_no_more_cells_than_one_of_few(tmp_path):
    rows, names = 300_000, [f"note{at}" for at in range(40)]
    pq.write_table(pa.table(dict.fromkeys(names, pa.repeat("text", rows))), path := tmp_path / "wide.parquet")
    sizes = [len(own.columns["note0"]) for own in ParquetTable(str(path), InputOptions()).chunks(0, names)]
    assert sum(sizes) == rows and max(sizes) * len(names) <= 8 << 20
