"""Fills in what was not observed of a dense block, for methods that know no mask."""

from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.training.slice_rows import selected, with_zeros


def filled(block: Block, rows: Array, others: Sequence[Array], unit: float = 1.0) -> Block:
    """With what this model, times the `unit`, expects of each cell's unobserved share."""
    if block.mask is None:
        return block
    block = with_zeros(block)
    observed = block.observed_at(0, block.starts, block.indices)
    assert observed is not None
    m = Cells.of_slices(block, 0, len(rows)).predict(rows, others, exactly=True)
    values = block.values + (1 - observed) * m * unit
    return selected(replace(block, values=values, mask=None), values != 0)
