"""Fits the slice mode's rows afresh, against other modes that do not move."""

from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.kernel import Inner, Kernel

INNER = Inner(30, 0.003, floor=0.0)
CHUNK_ENTRIES = 1 << 18


def expected_counts(
    block: Block,
    shared: Sequence[Array],
    shares: Array,
    inner: Inner = INNER,
    stopped: Callable[[], bool] = bool,
) -> Array:
    """Each slice's total, divided among the components by Poisson EM from their `shares` of the tensor."""
    totals = slice_totals(block)
    counts = np.outer(totals, shares).astype(np.float32)
    if entries := len(block.values):
        kernel = Kernel(block, len(shares), totals.sum() / entries)
        kernel.set_slices(counts, np.ones(len(shares)), counts)
        kernel.set_shared(shared)
        kernel.set_inner(inner)
        while entries > 0 and not stopped():
            entries -= kernel.refit(min(entries, CHUNK_ENTRIES), drop_negligible=True)
    return counts


def slice_totals(block: Block) -> Array:
    totals, used = np.zeros(len(block.starts) - 1), np.diff(block.starts) > 0
    totals[used] = np.add.reduceat(block.values, block.starts[:-1][used], dtype=np.float64)
    return totals


def slice_of_entries(block: Block) -> Array:
    return np.repeat(np.arange(len(block.starts) - 1), np.diff(block.starts))


def cells_of(block: Block, entries: Array | slice = slice(None)) -> list[Array]:
    cells = list(block.indices[entries].T)
    cells.insert(block.slice_mode, slice_of_entries(block)[entries])
    return cells


def margins_of(block: Block) -> list[Array]:
    sizes = np.abs(block.values, dtype=np.float64)
    return [np.bincount(at, sizes, rows) for at, rows in zip(cells_of(block), block.sizes, strict=True)]


def selected(block: Block, kept: Array) -> Block:
    """The same slices, with only the entries for which `kept` is true."""
    starts = np.concatenate([[0], np.cumsum(kept)])[block.starts]
    return Block(
        block.sizes, block.slice_mode, starts, block.indices.compress(kept, axis=0), block.values[kept]
    )
