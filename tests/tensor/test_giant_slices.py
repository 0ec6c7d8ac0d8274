"""What a spilled block allocates while it is opened. The native code's buffers are not traced."""

import tracemalloc

import numpy as np
import pytest

from elastic_cp.cluster.storage.spills import SpillFolder
from elastic_cp.resources import thread_pool
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.grid import Grid
from elastic_cp.tensor.input.files import list_files
from elastic_cp.tensor.input.reading import read_schemas
from elastic_cp.tensor.local_input import LocalInput
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.source import InputOptions
from tests.simulation.spills import small_pool

from .reading_support import write

ROWS, BUDGET = 4_000_000, 5_000_000
WHOLE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slice's rows are sorted in memory")


@pytest.mark.parametrize("cash_share", [0, pytest.param(0.8, marks=WHOLE)])
def test_a_block_is_opened_within_its_budget(tmp_path, cash_share):
    random = np.random.default_rng(0)
    columns = {name: random.integers(0, 2000, ROWS) for name in ("card", "stop", "line")}
    columns["card"][random.random(ROWS) < cash_share] = 0
    files = list_files([str(write(tmp_path / "taps.parquet", columns))], None)
    options = InputOptions.for_new_job({"modes": list(columns)})
    with thread_pool(1) as threads:
        schema = read_schemas(files, options, threads)
        source = LocalInput(files, schema, options, lambda _: None, threads)
    form = RowFormat.for_rows(schema, Grid((1, 1, 1), 0), len(source.pieces), ROWS)
    builder = BlockBuilder(form, 0, pool=small_pool(BUDGET, disk=SpillFolder(tmp_path)))
    for piece in source.pieces:
        for batch in source.read(piece, schema):
            builder.add(*split([batch], form).values())
    tracemalloc.start()
    try:
        builder.sort()
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < BUDGET
