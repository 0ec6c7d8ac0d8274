"""Builds a block from counted cells. It is the very block that their rows would give."""

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.paging.pool import Pool
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.tile_opener import Opened
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.sums.cells import CellCounts


def opened_from(cells: CellCounts, form: RowFormat, block: int, binary: bool, pool: Pool) -> Opened:
    """Each cell is loaded as one row with a value, and the tallies of rows are then put right."""
    added, rows = int(np.count_nonzero(cells.counts)), int(cells.counts.sum(dtype=np.int64))
    form = replace(form, schema=replace(form.schema, value="count"), rows=added * form.grid.blocks)
    builder = BlockBuilder(form, block, binary, pool)
    for batch in cells.batches(form.schema):
        builder.add(split([Placed(batch)], form, [block])[block])
    opened = builder.opened()
    hours = cells.hours() if form.schema.dated_mode else ()
    tally = replace(opened.tally, repeats=opened.tally.repeats + rows - added, hours=hours)
    if sums := opened.sums:
        tables = tuple(replace(own, values=own.values.astype(np.uint64)) for own in sums.tables)
        sums = replace(sums, tables=tables).narrowed()
    return replace(opened, tally=tally, sums=sums)
