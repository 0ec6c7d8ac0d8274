"""One cell of the grid, in the form that the kernels read."""

import math
from typing import Any, TypeAlias

import msgspec
import numpy as np
from msgspec.structs import replace

from elastic_cp.model.mask import Mask

Array: TypeAlias = np.ndarray[Any, Any]


class Block(msgspec.Struct, frozen=True, eq=False, omit_defaults=True):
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
    mask: Mask | None = None
    """No entry is at a cell whose weight is 0."""
    only_given: bool = False
    """Whether absent cells are unknown. Then a value may be zero."""

    @property
    def has_no_zeros_to_add(self) -> bool:
        """Whether every cell that was observed has an entry."""
        dark = self.mask.dark_cells(self.sizes) if self.mask else 0
        return self.only_given or int(self.starts[-1]) + dark == math.prod(self.sizes)

    def observed_at(self, first: int, starts: Array, indices: Array) -> Array | None:
        """The weights of some cells of the slices from `first` on. None without a mask."""
        if self.mask is None:
            return None
        by_mode = list(indices.T)
        lengths = np.diff(starts) if self.slice_mode in self.mask.modes else 0
        by_mode.insert(self.slice_mode, np.repeat(np.arange(first, first + len(starts) - 1), lengths))
        return self.mask.at([by_mode[mode] for mode in self.mask.modes])


def run_of_slices(block: Block, first: int, end: int) -> Block:
    """Shares the block's entries."""
    sizes = tuple(end - first if mode == block.slice_mode else size for mode, size in enumerate(block.sizes))
    starts, entries = block.starts[first : end + 1], slice(block.starts[first], block.starts[end])
    mask = block.mask and block.mask.taken(block.slice_mode, np.arange(first, end))
    indices, values = block.indices[entries], block.values[entries]
    return replace(block, sizes=sizes, starts=starts - starts[0], indices=indices, values=values, mask=mask)
