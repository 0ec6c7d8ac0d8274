"""Fits the slice mode's rows afresh, against other modes that do not move."""

from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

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
    """Each slice's total, divided among the components by Poisson EM from their `shares` of the tensor.

    Under a mask they are at full exposure.
    """
    totals = slice_totals(block)
    counts = np.outer(totals, shares).astype(np.float32)
    if entries := len(block.values):
        kernel = Kernel(block, len(shares), totals.sum() / entries)
        kernel.set_slices(counts, np.ones(len(shares)), counts)
        kernel.set_shared(shared)
        kernel.expose_slices_to(shared)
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
    places = np.flatnonzero(kept)
    indices, values = block.indices.take(places, axis=0), block.values.take(places)
    return replace(block, starts=np.searchsorted(places, block.starts), indices=indices, values=values)


def with_zeros(block: Block) -> Block:
    """With an entry for every cell."""
    sizes = list(block.sizes)
    slices, values = sizes.pop(block.slice_mode), np.zeros(block.sizes, block.values.dtype)
    np.add.at(values, tuple(cells_of(block)), block.values)  # A sample may have a cell twice.
    indices = np.indices(sizes, block.indices.dtype).reshape(len(sizes), -1).T
    starts, values = np.arange(slices + 1) * len(indices), np.moveaxis(values, block.slice_mode, 0)
    return replace(block, starts=starts, indices=np.tile(indices, (slices, 1)), values=values.ravel())
