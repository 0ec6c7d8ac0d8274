"""Which entries are held out. Where values count events, single events are."""

from collections.abc import Callable
from typing import NamedTuple, TypeAlias

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.training.slice_rows import cells_of, selected, with_zeros

FOLDS = 20
"""Without a tenth, a week of trips predicts up to 0.02 worse than with it."""
ENOUGH_HELD = 15_000
"""For a standard error of about 0.003. To hold out more would only make the fit worse."""
ENTRIES_FOR_EACH_HELD = 100
"""A sparse tensor's zeros are never held out, so a slice that lost more would have too small a row."""

Fit: TypeAlias = Callable[[Block, list[Array] | None], list[Array]]
"""The factors for a block, from those for nearly the same values if there are any."""


class Held(NamedTuple):
    entries: Array
    cells: list[Array]
    """Their indices, by mode."""
    whole: Array
    x: Array
    """Each one's value, and what is held out of it."""
    stands_for: Array
    """How many such parts of the block."""
    are_events: bool
    observed: Array | None = None
    """Each one's weight, under a mask."""

    @property
    def part(self) -> Array:
        return self.x / self.whole if self.are_events else np.ones(len(self.x))


def is_full(block: Block) -> bool:
    return block.has_no_zeros_to_add


def with_observed_zeros(block: Block) -> Block:
    """With an entry for every cell that was observed, so that zeros are held out too."""
    block = block if block.only_given else with_zeros(block)
    observed = block.observed_at(0, block.starts, block.indices)
    return block if observed is None else selected(block, observed > 0)


def folds_of(block: Block) -> int:
    return max(FOLDS, len(block.values) // ENOUGH_HELD)


def fold(block: Block, number: int, are_events: bool) -> Held:
    """A twentieth, or less of a block that is large. Folds do not overlap."""
    folds, x = folds_of(block), block.values
    if are_events:
        random, left = np.random.default_rng(0), x.astype(np.int64)
        for taken in range(number + 1):
            left -= (x := random.binomial(left, 1 / (folds - taken)))
        entries = np.flatnonzero(x)
    else:
        entries = np.flatnonzero(np.random.default_rng(0).permutation(len(x)) % folds == number)
    return _held(block, entries, x[entries], np.full(len(entries), float(folds)), are_events)


def one_of_each_slice(block: Block, draw: int, are_events: bool) -> Held:
    """Or one of each stretch of a long one. At even gaps, they could all have one label."""
    ends = np.concatenate([[0], np.cumsum(block.values if are_events else np.ones(len(block.values)))])
    spacing = FOLDS if is_full(block) else ENTRIES_FOR_EACH_HELD
    bounds, taken = ends[block.starts].astype(np.float64), -(-np.diff(block.starts) // spacing)
    slices = np.repeat(np.arange(len(taken)), taken)
    places = np.arange(len(slices)) - (np.cumsum(taken) - taken)[slices]
    strides, phases = np.diff(bounds)[slices] / taken[slices], np.random.default_rng(draw).random(len(slices))
    points = np.floor(bounds[slices] + strides * (places + 0.999999 * phases))
    entries, firsts, times = np.unique(
        np.searchsorted(ends, points, side="right") - 1, return_index=True, return_counts=True
    )
    x = np.ones(len(entries)) if are_events else block.values[entries]
    return _held(block, entries, x, strides[firsts] * times, are_events)


def with_values(block: Block, held: Held, values: Array) -> Block:
    """The block with other values at the held entries, which it lacks where those are zero."""
    x = block.values.astype(np.result_type(block.values, np.float32))
    x[held.entries] = values
    return selected(replace(block, values=x), (x != 0) | block.only_given)


def without(block: Block, held: Held) -> Block:
    return with_values(block, held, held.whole - held.x)


def _held(block: Block, entries: Array, x: Array, stands_for: Array, are_events: bool) -> Held:
    whole = block.values[entries].astype(np.float64)
    cells, mask = cells_of(block, entries), block.mask
    observed = mask.at([cells[mode] for mode in mask.modes]) if mask else None
    return Held(entries, cells, whole, x.astype(np.float64), stands_for, are_events, observed)
