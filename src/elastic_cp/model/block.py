"""One cell of the grid, in the form that the kernels read."""

from typing import Any, TypeAlias

import msgspec
import numpy as np

Array: TypeAlias = np.ndarray[Any, Any]


class Block(msgspec.Struct, frozen=True, eq=False):
    """The entries of one block, as slices of the long mode. No cell appears twice and no value is zero.

    A block covers every cell of the product of its layers, one layer a mode. Indices count within the
    layer. A layer may have no rows, and a slice no entries. Rows are in the order of their labels' hashes,
    so consecutive slices are a fair sample.
    """

    sizes: tuple[int, ...]
    """Rows of the block's layer in each mode."""
    slice_mode: int
    starts: np.ndarray
    """int64, `sizes[slice_mode] + 1` long: slice i is entries `starts[i]:starts[i + 1]`."""
    indices: np.ndarray
    """uint16 or uint32, (entries, modes - 1): the other modes in order. Sorted within a slice."""
    values: np.ndarray
    """uint8, uint16, float32 or float64: the narrowest that holds every value exactly."""


def run_of_slices(block: Block, first: int, end: int) -> Block:
    """Shares the block's entries."""
    sizes = tuple(end - first if mode == block.slice_mode else size for mode, size in enumerate(block.sizes))
    starts, entries = block.starts[first : end + 1], slice(block.starts[first], block.starts[end])
    return Block(sizes, block.slice_mode, starts - starts[0], block.indices[entries], block.values[entries])
