"""The first form of free_components.py, which takes real weeks' weather for new patterns.

To run it, import `with_new_patterns` from here in free_components_on_trips.py.

A free component always finds something: noise, or structure that the earlier rank had no room for. So it is
admitted only if it gains over one nat for each of its parameters, and does so twice:
- in the likelihood, which noise does not;
- in how closely the counts that are left follow the earlier patterns. A Poisson fit matches each label's
  count in each component, so taking away what the earlier period had too can only spoil that match.

See journal/new-patterns.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block, run_of_slices
from elastic_cp.model.kernel import Kernel
from elastic_cp.model.training.slice_rows import INNER, slice_totals

MOST_PATTERNS = 3
ENTRIES = 300_000
"""The leading slices with so many are fitted."""
STEPS, PATIENCE = 12, 3
"""Of EM: the most, and how many may pass without a better gain."""
ALIKE = 0.8
"""Bhattacharyya's coefficient. From here on a free component is an earlier one that has changed."""
_TINY = 1e-30


class _Division(NamedTuple):
    counts: list[Array]
    """By mode, each label's in each component, in mean values."""
    rows: list[Array]


def with_new_patterns(
    block: Block, unit: float, rows: Sequence[Array], margins: Sequence[Array], shares: Array, threads: int
) -> list[Array] | None:
    """The earlier `rows` with a column for each new pattern, or None if there is none.

    A new label's row is NaN. `shares` are those that the earlier patterns had.
    """
    shares = shares / shares.sum()
    some = run_of_slices(block, 0, min(int(np.searchsorted(block.starts, ENTRIES)), len(block.starts) - 1))
    fixed = [_completed(own, sums / sums.sum(), shares) for own, sums in zip(rows, margins, strict=True)]
    found = plain = _Divider(some, unit, len(shares), threads).divided(fixed)
    for rank in range(len(shares), len(shares) + MOST_PATTERNS):
        without, beside = (_Divider(some, unit, each, threads) for each in (rank, rank + 1))
        gain, best = _one_more(beside, found, shares)
        if gain <= 0 or without.loss(found.rows) - beside.loss(best.rows) <= _parameters(best):
            break
        found = best
    return None if found is plain else found.rows


def _completed(rows: Array, margins: Array, shares: Array) -> Array:
    """New labels take the place of those that have gone, and beyond that are in all."""
    is_new, rows = np.isnan(rows[:, 0]), np.nan_to_num(rows.astype(np.float64))
    gone, new = (1 - rows.sum(axis=0)).clip(0), margins[is_new].sum()
    replaced = min(new, gone @ shares)
    room = gone * replaced / (gone @ shares + _TINY) + (new - replaced) / (1 - new + 1e-9)
    rows[is_new] = np.outer(margins[is_new] / (new + _TINY), room)
    return np.asarray((rows + _TINY) / (rows + _TINY).sum(axis=0), np.float32)


class _Divider:
    def __init__(self, block: Block, unit: float, rank: int, threads: int) -> None:
        self._kernel, self._entries = Kernel(block, rank, unit, threads=threads), len(block.values)
        self._even = np.repeat(slice_totals(block)[:, None] / rank, rank, 1)
        self._kernel.set_slices(self._even, np.ones(rank))
        self._kernel.set_inner(INNER)

    def divided(self, rows: list[Array]) -> _Division:
        def visit_all() -> None:
            self._kernel.seek(0)
            self._kernel.advance(self._entries)

        self._kernel.set_shared(rows)
        return _Division([each.astype(np.float64) for each in self._kernel.count(visit_all)], rows)

    def loss(self, rows: list[Array]) -> float:
        self._kernel.set_shared(rows)
        return float(self._kernel.progress_estimate(len(self._even)).sum())


def _one_more(divider: _Divider, start: _Division, shares: Array) -> tuple[float, _Division]:
    """The best step of EM, with its gain. It begins with the labels that have more than the patterns give."""
    free = [np.square(gaps.clip(0)).sum(axis=1) for gaps in _gaps(start, len(shares))]
    best, waited, (of_shapes, of_sizes) = (-math.inf, start), 0, _misfits(start, shares)
    for _ in range(STEPS):
        columns = (((each + _TINY) / (each + _TINY).sum()).astype(np.float32) for each in free)
        step = divider.divided([np.column_stack(pair) for pair in zip(start.rows, columns, strict=True)])
        free, (shapes, sizes) = [each[:, -1] for each in step.counts], _misfits(step, shares)
        # To take an earlier pattern's place is charged for, and to take its growth earns nothing.
        gain = of_shapes - shapes + min(0.0, of_sizes - sizes) - _parameters(step)
        is_better = gain > best[0] and _likeness(free, start.rows) < ALIKE
        best, waited = ((gain, step), 0) if is_better else (best, waited + 1)
        if waited == PATIENCE:
            break
    return best


def _gap(counts: Array, expected: Array) -> Array:
    """Freeman and Tukey's: its square is in nats, and stays bounded where nothing was expected."""
    return np.asarray(np.sqrt(2 * counts) - np.sqrt(2 * expected))


def _gaps(division: _Division, rank: int) -> list[Array]:
    pairs = zip(division.counts, division.rows, strict=True)
    return [_gap(counts, rows * counts.sum(axis=0))[:, :rank] for counts, rows in pairs]


def _misfits(division: _Division, shares: Array) -> tuple[float, float]:
    """How far the earlier patterns' counts are from those patterns, and their sizes from the `shares`."""
    sizes = division.counts[0].sum(axis=0)[: len(shares)]
    of_shapes = sum(float(np.square(each).sum()) for each in _gaps(division, len(shares)))
    return of_shapes, float(np.square(_gap(sizes, shares * sizes.sum())).sum())


def _parameters(division: _Division) -> float:
    """Of the last component: the labels that it has counts at."""
    return sum(float(counts[:, -1].clip(max=1).sum()) for counts in division.counts)


def _likeness(free: list[Array], rows: list[Array]) -> float:
    overlaps = [
        np.sqrt(own / (own.sum() + _TINY)) @ np.sqrt(each) for own, each in zip(free, rows, strict=True)
    ]
    return float(np.prod(overlaps, axis=0).max())
