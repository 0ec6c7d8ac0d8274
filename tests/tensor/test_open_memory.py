"""Input that can still exceed `--memory`. Each reason names its file in journal/bugs."""

import numpy as np
import pytest

from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.tensor.stored import rewriting
from tests.simulation.spills import small_pool
from tests.tensor.reading_support import write
from tests.tensor.test_giant_slices import BUDGET, ROWS, builder_of
from tests.tensor.test_long_keys import peak_bytes
from tests.tensor.test_stored_giants import spilling, taps


def is_open(name):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=name)


@is_open("a-giant-slice-exceeds-the-memory.md")
def test_one_cards_week_is_cut_into_files(monkeypatch, tmp_path):
    monkeypatch.setattr(rewriting, "FILE_BYTES", 10_000)
    dataset = spilling(modes=["card", "stop", "time"])
    dataset.add([taps(tmp_path / "taps.parquet", 30_000)], 1)
    assert max(map(len, dataset.files.values())) < 3 * rewriting.FILE_BYTES


@is_open("a-giant-slice-exceeds-the-memory.md")
def test_the_rows_of_one_cell_are_opened_within_the_budget(tmp_path):
    columns = {name: np.arange(ROWS) // (ROWS - 1) for name in ("card", "stop", "line")}
    pool = small_pool(BUDGET, disk=SpillFolder(tmp_path))
    builder = builder_of(write(tmp_path / "taps.parquet", columns), pool, modes=list(columns))
    assert peak_bytes(builder.sort) < BUDGET
