"""Arrow reads columns of small pages without a buffer, and all others through one."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from elastic_cp.tensor.arrays import decoded
from elastic_cp.tensor.input.formats.parquet import ParquetTable
from elastic_cp.tensor.source import InputOptions

ROWS = 400_000


def write(path, page_bytes, **options):
    """A page has at least 1,000 rows. Those take 8 KB of `card`, 1 KB of `station` and 100 KB of `note`."""
    random = np.random.default_rng(0)
    stations = pa.array([f"S{at}" for at in range(200)]).take(random.integers(200, size=ROWS))
    cards = pa.array(random.integers(2**60, size=ROWS), mask=np.arange(ROWS) == 5)
    notes = pa.array([random.bytes(50).hex() for _ in range(999)]).take(np.arange(ROWS) % 999)
    table = pa.table({"card": cards, "note": notes, "station": stations})
    pages = {"data_page_size": page_bytes, "write_batch_size": 1000, "use_dictionary": ["station"]}
    pq.write_table(table, path, **{"compression": "none"} | pages | options)
    return table


@pytest.mark.parametrize("checked", [False, True])
@pytest.mark.parametrize("version", ["1.0", "2.0"])
def test_no_buffer_is_enlarged_for_each_page(tmp_path, version, checked):
    def allocations(page_bytes):
        write(
            path := tmp_path / "taps.parquet",
            page_bytes,
            data_page_version=version,
            write_page_checksum=checked,
        )
        before = pa.default_memory_pool().num_allocations()
        list(ParquetTable(str(path), InputOptions()).chunks(0, ["card"]))
        return pa.default_memory_pool().num_allocations() - before

    assert allocations(1) < allocations(1 << 20) + 100


def test_a_column_of_large_pages_beside_them_is_not_read_whole(tmp_path, monkeypatch):
    monkeypatch.setattr("elastic_cp.tensor.input.formats.parquet._BATCH_TEXT_BYTES", 1 << 20)
    table, before = write(path := tmp_path / "taps.parquet", 1), pa.total_allocated_bytes()
    for _ in ParquetTable(str(path), InputOptions()).chunks(0, table.column_names):
        assert pa.total_allocated_bytes() - before < table["note"].nbytes / 2


@pytest.mark.parametrize("names", [["card", "note", "station"], ["station", "note"], ["station"], ["card"]])
@pytest.mark.parametrize("group_rows", [ROWS, 300_001])
def test_the_rows_stay_together(tmp_path, names, group_rows):
    table = write(path := tmp_path / "taps.parquet", 1, row_group_size=group_rows, compression="lz4")
    file = ParquetTable(str(path), InputOptions())
    file.pieces = 1
    chunks = list(file.chunks(0, names))
    for name in names:
        assert pa.chunked_array([decoded(chunk.columns[name]) for chunk in chunks]).equals(table[name])
