"""The memory and disk that a job needs. `benchmarks/memory.py` compares this with measured peaks."""

import math
from collections.abc import Sequence

import msgspec

from elastic_cp.model.problem import Settings
from elastic_cp.tensor.grid import Grid
from elastic_cp.tensor.survey import Survey

NODE_BYTES = 50e6
"""A process with the libraries' own buffers."""
CLIENT_BYTES = 130e6
ROWS_IN_FLIGHT = 4_000_000
PRIVATE_COPIES = 8
"""Of a private row: the center, the replica, momentum, a mark to return to, and a version being saved."""
GENERAL_PRIVATE_COPIES = 13
"""The same under the losses other than Poisson."""
SHARED_COPIES = 18
"""Of a row that other blocks have too: those, the running averages, and the proposals on their way."""


class Extent(msgspec.Struct, frozen=True, array_like=True):
    """What decides a block's memory."""

    rows: int
    """Of the input."""
    entries: int
    """After repeats are summed."""
    value_bytes: int
    layers: tuple[int, ...]
    """Labels in each mode."""
    label_bytes: tuple[float, ...]
    """The mean length of each mode's labels. 0 for integers."""


class Memory(msgspec.Struct, frozen=True, array_like=True):
    """One block's peaks in bytes."""

    reading: int
    """The batches and chunks on their way, which a node's blocks share."""
    building: int
    fitting: int


def average_extent(survey: Survey, sizes: Sequence[int], rows: int, grid: Grid) -> Extent:
    """Takes every row for an entry, since a sample says little about repeats."""
    each = math.ceil(rows / grid.blocks)
    layers = tuple(math.ceil(size / count) for size, count in zip(sizes, grid.counts, strict=True))
    lengths = tuple(mode.sample.labels.mean_bytes() for mode in survey.modes)
    return Extent(each, each, survey.value_bytes, layers, lengths)


def block_memory(extent: Extent, grid: Grid, settings: Settings) -> Memory:
    others = [layer for mode, layer in enumerate(extent.layers) if mode != grid.slice_mode]
    entry_bytes = len(others) * (2 if max(others) <= 2**16 else 4) + extent.value_bytes
    modes = list(zip(extent.layers, extent.label_bytes, grid.counts, strict=True))
    row_bytes = 16 + sum(14 + 2 * length for _, length, _ in modes)
    private = PRIVATE_COPIES if settings.is_poisson else GENERAL_PRIVATE_COPIES
    factors = sum(
        layer * (4 * settings.rank * (private if count == grid.blocks else SHARED_COPIES) + 64)
        for layer, _, count in modes
    )
    labels = sum(layer * (96 + 4 * length) for layer, length, _ in modes)
    return Memory(
        reading=int(min(extent.rows, ROWS_IN_FLIGHT) * row_bytes),
        building=int(extent.rows * (entry_bytes + 3) + labels),
        fitting=int(extent.entries * entry_bytes + factors),
    )


def least_memory(rows: int, grid: Grid, settings: Settings) -> Memory:
    """Of an average block, where only the number of rows is known."""
    each, modes = rows // grid.blocks, len(grid.counts)
    return block_memory(Extent(each, 1, 1, (1,) * modes, (0,) * modes), grid, settings)


def node_bytes(blocks: Sequence[Memory]) -> int:
    """The peak of a node with these blocks."""
    loading = max((each.reading for each in blocks), default=0) + sum(each.building for each in blocks)
    return int(NODE_BYTES + max(loading, sum(each.fitting for each in blocks)))


def version_bytes(shape: Sequence[int], rank: int) -> int:
    """For one copy of one version."""
    return 4 * rank * sum(shape)
