"""Input that can still exceed `--memory`."""

import numpy as np
import pytest

from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.tensor.stored import giants
from elastic_cp.tensor.stored.matching import Matcher
from tests.simulation.spills import small_pool
from tests.tensor.reading_support import write
from tests.tensor.stored_support import HeldDataset


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-giant-slice-exceeds-the-memory.md"
)
def test_an_add_does_not_unpack_all_copies_of_one_row(tmp_path, monkeypatch):
    rows, sizes, settled = 100_000, [], Matcher.settled
    monkeypatch.setattr(Matcher, "settled", lambda self, new: sizes.append(new.size) or settled(self, new))
    columns = {name: np.arange(rows) // (rows - 1) for name in ("card", "stop")}
    dataset = HeldDataset(modes=list(columns))
    dataset.pool = small_pool(10**6, disk=SpillFolder(tmp_path))
    dataset.add([write(tmp_path / "taps.parquet", columns)], 1)
    assert max(sizes) <= 2 * giants.most_rows(dataset.pool)
