"""Counts past 31 and 32 bits in one place. They are forged, since so many rows fit in no test."""

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from elastic_cp.errors import InputError
from elastic_cp.model.paging.pool import Pool
from elastic_cp.tensor.blocks.cell_builder import opened_from
from elastic_cp.tensor.labelling.labels import Labels
from elastic_cp.tensor.layout.grid import Grid
from elastic_cp.tensor.scatter.row_format import RowFormat, Settling
from elastic_cp.tensor.source import Batch
from elastic_cp.tensor.stored.file_writer import FileWriter
from elastic_cp.tensor.sums.cells import CellCounts, totals
from elastic_cp.tensor.sums.tally import SumsTally
from tests.tensor import test_blocks, test_sums
from tests.tensor.samples import schema_of


@pytest.mark.parametrize("rows", [35_000, 50_000, 71_000, 80_000])
def test_small_counts_add_up_to_billions_in_one_cell(rows):
    batch = Batch([pa.array(np.zeros(rows, np.int64))] * 3, np.full(rows, 60_000, np.uint16))
    test_blocks.check([[batch]], schema_of(*["integer"] * 3), Grid((1, 1, 1), 0))


def test_counted_cells_of_billions_of_rows_make_an_exact_block():
    schema = replace(schema_of("integer", "integer"), value=None)
    labels = {mode.name: Labels(np.arange(2)) for mode in schema.modes}
    table = CellCounts(labels, np.array([[2**32 - 1, 1], [0, 2**31 + 1]], np.uint32))
    form = RowFormat(schema, Grid((1, 1), 0), Settling.ADD_EQUALS, 1, 0, summed=(1,))
    opened = opened_from(list(totals([table.compact()] * 3)), form, 0, False, Pool())
    assert sorted(opened.block.values.tolist()) == [3, 3 * (2**31 + 1), 3 * (2**32 - 1)]
    assert sorted(opened.sums.over("mode1").tolist()) == [3 * (2**31 + 2), 3 * (2**32 - 1)]
    assert opened.tally.repeats + 3 == opened.totals.total == 3 * (2**32 + 2**31 + 1)


def test_a_block_of_so_many_rows_sums_them_in_wider_cells(tmp_path, monkeypatch):
    def forged(tally, form, labels, quarters, rows, native):
        begin(tally, form, labels, quarters, rows + 2**32, native)
        assert native.has_floats

    begin = SumsTally.__init__
    monkeypatch.setattr(SumsTally, "__init__", forged)
    test_sums.test_the_sums_of_files_are_exact(tmp_path, (2, 3, 2, 1), None)
    test_sums.test_the_sums_of_a_datasets_window_are_exact(tmp_path, None)


def test_a_datasets_file_takes_no_more_rows_than_it_can_number(tmp_path, monkeypatch):
    def forged(writer, *arguments):
        begin(writer, *arguments)
        writer.rows = 2**32 - 10

    begin = FileWriter.__init__
    monkeypatch.setattr(FileWriter, "__init__", forged)
    with pytest.raises(InputError, match="4 billion rows"):
        test_sums.test_the_sums_of_a_datasets_window_are_exact(tmp_path, None)
