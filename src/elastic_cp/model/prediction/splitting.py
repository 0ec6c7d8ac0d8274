"""Which entries are held out. Where values count events, single events are."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.training.slice_rows import slice_of_entries

FOLDS = 10
ENTRIES_FOR_EACH_HELD = 100
"""Zeros are never held out, so a slice that lost more of its nonzeros would have too small a row."""
SPARSE = 0.05


class Held(NamedTuple):
    entries: Array
    cells: list[Array]
    """Their indices, by mode."""
    x: Array
    """What is held out of each."""
    stands_for: Array
    """How many such parts of the block."""
    are_events: bool


def is_sparse(entries: int, shape: Sequence[int]) -> bool:
    """Whether a cell that is missing is much the same as a zero."""
    return entries < SPARSE * math.prod(shape)


def is_full(block: Block) -> bool:
    return len(block.values) == math.prod(block.sizes)


def fold(block: Block, number: int, are_events: bool) -> Held:
    """A tenth. Folds of whole entries do not overlap."""
    if are_events:
        x = np.random.default_rng(number).binomial(block.values.astype(np.int64), 1 / FOLDS)
    else:
        x = block.values * (np.random.default_rng(0).permutation(len(block.values)) % FOLDS == number)
    entries = np.flatnonzero(x)
    return _held(block, entries, x[entries], np.full(len(entries), float(FOLDS)), are_events)


def one_of_each_slice(block: Block, draw: int, are_events: bool) -> Held:
    """Or several of a long one, evenly spaced."""
    ends = np.concatenate([[0], np.cumsum(block.values if are_events else np.ones(len(block.values)))])
    spacing = FOLDS if is_full(block) else ENTRIES_FOR_EACH_HELD
    bounds, taken = ends[block.starts].astype(np.float64), -(-np.diff(block.starts) // spacing)
    slices = np.repeat(np.arange(len(taken)), taken)
    places = np.arange(len(slices)) - (np.cumsum(taken) - taken)[slices]
    strides, phases = np.diff(bounds)[slices] / taken[slices], np.random.default_rng(draw).random(len(taken))
    points = np.floor(bounds[slices] + strides * (places + 0.999999 * phases[slices]))
    entries, firsts, times = np.unique(
        np.searchsorted(ends, points, side="right") - 1, return_index=True, return_counts=True
    )
    x = np.ones(len(entries)) if are_events else block.values[entries]
    return _held(block, entries, x, strides[firsts] * times, are_events)


def with_values(block: Block, held: Held, values: Array) -> Block:
    """The block with other values at the held entries, which it lacks where those are zero."""
    x = block.values.astype(np.result_type(block.values, np.float32))
    x[held.entries] = values
    starts = block.starts - np.searchsorted(held.entries[x[held.entries] == 0], block.starts)
    return Block(block.sizes, block.slice_mode, starts, block.indices.compress(x != 0, axis=0), x[x != 0])


def without(block: Block, held: Held) -> Block:
    return with_values(block, held, block.values[held.entries] - held.x)


def cells_of(block: Block, entries: Array | slice = slice(None)) -> list[Array]:
    cells = list(block.indices[entries].T)
    cells.insert(block.slice_mode, slice_of_entries(block)[entries])
    return cells


def margins_of(block: Block) -> list[Array]:
    sizes = np.abs(block.values, dtype=np.float64)
    return [np.bincount(at, sizes, rows) for at, rows in zip(cells_of(block), block.sizes, strict=True)]


def _held(block: Block, entries: Array, x: Array, stands_for: Array, are_events: bool) -> Held:
    return Held(entries, cells_of(block, entries), x.astype(np.float64), stands_for, are_events)
