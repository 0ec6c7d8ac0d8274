"""What the center explains of each of 512 groups of slices, which the meaning of "converged" looks at.

The whole loss cannot stand in for them. Near an optimum it changes with the square of the shared rows' error,
and a group's loss with the error itself. And of quiet slices, the model may explain a millionth of what it
does of the others.
"""

import functools
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Report
from elastic_cp.model.general.cells import padded
from elastic_cp.model.general.scoring import predictions
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem

GROUPS = 512
LEAST_NOISY_SLICES = 64
"""In a group. Where steps sample their zeros, fewer would never seem to be at rest."""
TINY = 1e-300
NEGLIGIBLE = 1e-10
"""Of the mean group. Below this, a change is float32's rounding."""


class Groups:
    """The worker's side: one block's terms. No sample would do, since one slice can make a group's gain."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: Sequence[Array]) -> None:
        self._problem, self._block, self._margins = problem, block, margins
        self._loss = loss_of(problem)
        mode = block.slice_mode
        self._slices = block.sizes[mode]
        most = GROUPS if self._loss.quadratic else problem.shape[mode] // LEAST_NOISY_SLICES
        self._count = min(max(most, 1), GROUPS)
        # A layer with fewer slices than there are groups must not always use the same ones.
        offset = np.random.default_rng(int(np.unravel_index(index, problem.grid)[mode])).random()
        places = (np.arange(self._slices) + offset) / max(1, self._slices)
        self._groups = (places * self._count).astype(np.int64)
        self._orders: list[Array] = []

    def sums(self, by_slice: Array, rows: Array) -> Array:
        """A row of groups by activity, and one by the likeness of the first `rows` that are given."""
        if not self._orders:
            by_activity = np.argsort(self._margins[self._block.slice_mode], kind="stable")
            self._orders = [by_activity, _by_likeness(rows)]
        return np.array([np.bincount(self._groups, by_slice[order], self._count) for order in self._orders])

    def at_nonzeros(self, factors: Sequence[Array]) -> Array:
        """The gain on the null model there. It stands in for the whole gain, since a group has few draws."""
        return self.sums(self._null - self._losses(factors, lambda m: m), factors[self._block.slice_mode])

    @functools.cached_property
    def _null(self) -> Array:
        total = self._problem.totals.absolute
        shares = [(margin / total)[:, None] for margin in self._margins]
        return self._losses(shares, lambda m: 0 * m if self._loss.signed else self._loss.model_for(total * m))

    def _losses(self, factors: Sequence[Array], link: Callable[[Array], Array]) -> Array:
        by_slice = np.zeros(self._slices)
        for run, cells, x, m in predictions(self._block, [padded(rows) for rows in factors]):
            by_slice[run] = cells.per_slice(self._loss.value(x, link(m)))
        return by_slice


def _by_likeness(rows: Array) -> Array:
    """Stands in for the order of the labels, which no worker knows. Neighbours there may gain together."""
    sizes = np.abs(rows, dtype=np.float64)
    sizes /= sizes.sum(axis=0) + TINY
    return np.lexsort((sizes.max(axis=1) / (sizes.sum(axis=1) + TINY), sizes.argmax(axis=1)))


def total(reports: Mapping[int, Report]) -> Array | None:
    terms = [report.explained for report in reports.values() if report.explained is not None]
    return np.sum(terms, axis=0) if terms else None


def within(part: float, before: Array, after: Array) -> bool:
    """Whether no group has changed by more than this part."""
    return bool((np.abs(after - before) <= part * np.abs(before) + NEGLIGIBLE * np.abs(before).mean()).all())
