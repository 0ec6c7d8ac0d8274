"""Walks through a block in runs of slices that are small enough to work on at once."""

import math
from collections.abc import Iterator

import msgspec
import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.units import scaled

CHUNK_ENTRIES = 1 << 16
CHUNK_NUMBERS = 1 << 18
"""Bounds slices times rank in a chunk."""
ENTRIES_PER_LABEL = 8
"""A chunk may hold so many for each of the other modes' labels, since some of its work is by label."""


class Chunk(msgspec.Struct, frozen=True, eq=False):
    """A run of slices. A mini-batch is one or more chunks."""

    nonzeros: Cells
    x: Array
    first: int
    """The first slice's number in the block."""
    observed: Array | None = None
    """Each entry's weight, under a mask."""

    def part(self, run: slice) -> "Chunk":
        starts = self.nonzeros.starts[run.start : run.stop + 1]
        held = slice(starts[0], starts[-1])
        cells = type(self.nonzeros)(starts - starts[0], self.nonzeros.indices[held])
        observed = None if self.observed is None else self.observed[held]
        return Chunk(cells, self.x[held], self.first + run.start, observed)


class Chunker:
    def __init__(self, block: Block, rank: int, unit: float, listed: bool) -> None:
        """Values are divided by `unit`. `listed`: whether the steps visit the absent cells too."""
        self._block, self._unit = block, unit
        sizes = other_sizes(block)
        self._most_entries = max(CHUNK_ENTRIES, ENTRIES_PER_LABEL * sum(sizes))
        self._most_slices = max(CHUNK_NUMBERS // rank, sum(sizes))
        if listed and not block.only_given:
            self._most_slices = min(self._most_slices, self._most_entries // (math.prod(sizes) or 1) + 1)

    def chunks(self, count: int, first: int = 0, entries: float = math.inf) -> Iterator[tuple[slice, Chunk]]:
        """The leading `count` slices, going round from `first`, until all are seen or hold `entries`."""
        block, end = self._block, count
        while count and entries > 0:
            last = slices_holding(block, first, int(min(entries, self._most_entries)))
            last = min(last, first + self._most_slices, first + count, end)
            values = block.values[block.starts[first] : block.starts[last]]
            x = values.astype(np.float32) if self._unit == 1 else scaled(values, 1 / self._unit)
            cells = Cells.of_slices(block, first, last)
            observed = block.observed_at(first, cells.starts, cells.indices)
            yield slice(first, last), Chunk(cells, x, first, observed)
            entries -= len(x)
            count -= last - first
            first = last % end


def slices_holding(block: Block, first: int, entries: int) -> int:
    """The end of the shortest run of slices from `first` with that many entries, or of all the slices."""
    last = int(np.searchsorted(block.starts, block.starts[first] + max(entries, 1)))
    return min(last, len(block.starts) - 1)


def other_sizes(block: Block) -> list[int]:
    return [size for mode, size in enumerate(block.sizes) if mode != block.slice_mode]
