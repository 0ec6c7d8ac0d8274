"""What an add holds of the long keys that it brings."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.protocol.changes import rewriter
from tests.simulation.spills import small_pool
from tests.tensor.feeds import MONDAY
from tests.tensor.stored_support import ME, HeldDataset
from tests.tensor.test_long_keys import peak_bytes

ROWS = 1000
MEMORY_BYTES = 100 * 10**6


def taps(folder, week, rows=ROWS, key_bytes=48, cards=100):
    numbers = np.arange(week * rows, (week + 1) * rows)
    columns = {
        "card": numbers % cards,
        "transaction": [f"urn:example:tap:{number:0{key_bytes - 16}}" for number in numbers.tolist()],
        "time": np.datetime64(MONDAY, "s") + week * 7 * 86400 + numbers,
    }
    pq.write_table(pa.table(columns), path := folder / f"{week}.parquet")
    return path


def keyed():
    return HeldDataset(modes=["card", "time"], key=["card", "transaction"])


@pytest.mark.parametrize("weeks", [1, 5])
def test_neither_new_nor_stored_keys_are_gathered_in_a_list(monkeypatch, tmp_path, weeks):
    held, make, dataset = [], rewriter.Rewriter, keyed()

    def noting(*arguments):
        made = make(*arguments)
        held.append(max(map(len, made._lists.values())))
        return made

    monkeypatch.setattr(rewriter, "Rewriter", noting)
    for week in range(weeks):
        dataset.add([taps(tmp_path, week)], 1)
    assert held[-1] < ROWS


@pytest.mark.parametrize("key_bytes", [48, 1920])
def test_a_large_add_stays_within_the_nodes_memory(tmp_path, key_bytes):
    table = pq.read_table(taps(tmp_path, 0, 60_000, key_bytes, cards=5000))
    dataset, paths = keyed(), [tmp_path / f"part-{number:02}.parquet" for number in range(30)]
    for number, path in enumerate(paths):  # Small files, since `HeldDataset` reads a piece at once.
        pq.write_table(table.slice(2000 * number, 2000), path)
    dataset.host.me = replace(ME, memory_bytes=MEMORY_BYTES)
    dataset.pool = small_pool(MEMORY_BYTES // 2, disk=SpillFolder(tmp_path))
    assert peak_bytes(lambda: dataset.add(paths, 1)) < MEMORY_BYTES


def test_stored_long_keys_are_met_within_the_nodes_memory(tmp_path):
    """Packed, they take almost nothing."""
    dataset = keyed()
    dataset.add([path := taps(tmp_path, 0, 15_000, 1920)], 1)
    pq.write_table(pq.read_table(path).slice(0, 200), again := tmp_path / "again.parquet")
    dataset.pool = small_pool(20_000_000, disk=SpillFolder(tmp_path))
    assert peak_bytes(lambda: dataset.add([again], 1)) < 20_000_000
    assert dataset.record.rows == 15_000
