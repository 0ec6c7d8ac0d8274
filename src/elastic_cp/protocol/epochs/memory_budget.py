"""How much of a job a node keeps in memory. It takes the other nodes of its host to need the same."""

import itertools
import math
from collections.abc import Sequence

from msgspec.structs import replace

from elastic_cp.model.block import Block
from elastic_cp.model.paging.paged import is_paged
from elastic_cp.model.paging.pool import Pool
from elastic_cp.model.problem import Problem
from elastic_cp.model.subsets import Subsets
from elastic_cp.tensor.layout import needs
from elastic_cp.tensor.layout.grid import Grid

OBSERVED_COPIES, LISTED_COPIES = 2, 3
"""Of the private rows, where each has its own observed shares, and again of those that the mask may list.
They cannot be spilled."""
LEAST_ROOM = 1 / 16
"""Of a node's budget, so that a small job never touches the disk."""
ROOM_WHILE_LOADING = 0.75
"""Of what reading leaves. The rest is for the labels, which have yet to be counted."""


def room_for_loading(pool: Pool, cores: int, grid: Grid, rows: int) -> float:
    """`cores` are the host's."""
    if pool.budget == math.inf:
        return math.inf
    each, nodes = rows // grid.blocks, pool.nodes
    reading = min(each, 2 * needs.split_rows(pool.budget)) * needs.READ_ROW_BYTES * min(1, cores / nodes)
    left = (pool.budget - needs.NODE_BYTES - reading) * nodes / _busy(nodes, grid)
    return max(ROOM_WHILE_LOADING * (left - needs.lanes_bytes(each, pool.budget)), LEAST_ROOM * pool.budget)


def room_for_fitting(
    pool: Pool, problem: Problem, blocks: Sequence[Block], subsets: Sequence[Subsets] = ()
) -> float:
    """For the node's entries and private rows. It is infinite if they all fit. `subsets` are by block."""
    if pool.budget == math.inf or not blocks:
        return math.inf
    grid = Grid(problem.grid, problem.slice_mode, threads=problem.threads)
    nodes = pool.nodes
    busy, has = _busy(nodes, grid), int(pool.budget * nodes)

    def peak(own: list[needs.Memory]) -> int:
        return needs.fitting_bytes([own] * busy + [[]] * (nodes - busy))

    own = [_memory(block, its or {}, grid, problem) for block, its in itertools.zip_longest(blocks, subsets)]
    if peak(own) <= has:
        return math.inf
    left = (1 - needs.SHARE_FOR_STREAMING) * has - peak([each.least() for each in own])
    return max(left / busy, LEAST_ROOM * pool.budget)


def room_for_fetching(pool: Pool, blocks: Sequence[Block]) -> float:
    """Beside the node's blocks, until the fit says what it needs."""
    plain = sum(each.indices.nbytes + each.values.nbytes for each in blocks if not is_paged(each.indices))
    return min(pool.room, max(pool.budget / 2 - plain, LEAST_ROOM * pool.budget))


def _busy(nodes: int, grid: Grid) -> int:
    """The most of a host's nodes that have blocks."""
    return max(1, min(nodes // grid.threads, grid.blocks))


def _memory(block: Block, subsets: Subsets, grid: Grid, problem: Problem) -> needs.Memory:
    memory = needs.block_memory(_extent(block, subsets), grid, problem.settings)
    if not (block.mask and block.slice_mode in block.mask.modes):
        return memory
    slices = block.sizes[block.slice_mode]
    rows = OBSERVED_COPIES * slices + LISTED_COPIES * min(slices, len(block.mask.cells))
    return replace(memory, fitting=memory.fitting + 4 * problem.settings.rank * rows)


def _extent(block: Block, subsets: Subsets) -> needs.Extent:
    entries, sizes = len(block.values), block.sizes
    held = tuple(subsets[mode].count if mode in subsets else size for mode, size in enumerate(sizes))
    return needs.Extent(entries, entries, block.values.itemsize, sizes, (0,) * len(sizes), held=held)
