"""Builds a block from counted cells. It is the very block that their rows would give."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.paging.pool import Pool
from elastic_cp.tensor.blocks.builder import BlockBuilder
from elastic_cp.tensor.blocks.tile_opener import Opened
from elastic_cp.tensor.days.calendar import DayHours, joined_hours
from elastic_cp.tensor.scatter.chunks import split
from elastic_cp.tensor.scatter.placed import Placed
from elastic_cp.tensor.scatter.row_format import RowFormat
from elastic_cp.tensor.sums.cells import CellCounts, Cells


def opened_from(tables: Sequence[Cells], form: RowFormat, block: int, binary: bool, pool: Pool) -> Opened:
    """Each cell is loaded as one row with a value, and the tallies of rows are then put right."""
    filled = sum(np.count_nonzero(t.counts) if isinstance(t, CellCounts) else len(t.steps) for t in tables)
    form = replace(form, schema=replace(form.schema, value="count"), rows=int(filled) * form.grid.blocks)
    builder, repeats = BlockBuilder(form, block, binary, pool), 0
    hours: DayHours = ()
    for cells in (own.dense() for own in tables):
        for batch in cells.batches(form.schema):
            builder.add(split([Placed(batch)], form, [block])[block])
            repeats += int(batch.values.sum(dtype=np.int64)) - len(batch.values)
        hours = joined_hours(hours + cells.hours()) if form.schema.dated_mode else ()
    opened = builder.opened()
    tally = replace(opened.tally, repeats=opened.tally.repeats + repeats, hours=hours)
    if sums := opened.sums:
        counts = tuple(replace(own, values=own.values.astype(np.uint64)) for own in sums.tables)
        sums = replace(sums, tables=counts).narrowed()
    return replace(opened, tally=tally, sums=sums)
