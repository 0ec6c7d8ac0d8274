"""Fits new slices to fixed patterns under a log link, each as if it came alone.

A job takes its prior from its own tensor, so there a slice's row depends on the slices that come with it.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import FreeLoss, loss_named, loss_of
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.solvers.arithmetic import row_chances
from elastic_cp.model.solvers.cells import products_at
from elastic_cp.model.solvers.prior import Prior
from elastic_cp.model.solvers.units import values_unit
from elastic_cp.model.training.lone_priors import CrossPrior, OwnPrior
from elastic_cp.model.training.slice_cells import cells_around, cells_for, every_cell, with_own

MOST_NUMBERS = 1 << 24
"""Cells times the rank, of the slices that are fitted at once."""
MOST_CHOSEN = 1 << 18
"""The cells that stand for all those of a larger slice."""
EMPTY_EVENTS = 1 / 2
"""What an empty slice is taken to hold, as under Jeffreys' prior. With none, its level has no optimum."""
MODELLED_SLICES, MODELLED_CELLS = 256, 1 << 14
MOST_STEPS, HALVINGS, SETTLED, DAMPING = 100, 30, 1e-10, 1e-9


class LoneSlices:
    """Keeps the prior of the tensor that was fitted. The slices are those of the first mode."""

    def __init__(
        self, settings: Settings, cells: Array, values: Array, factors: Sequence[Array], slice_mode: int
    ) -> None:
        """The `factors` and the `slice_mode` are the job's."""
        shape, total = tuple(map(len, factors)), float(values.sum())
        totals = Totals(len(values), total, total, float(values @ values), float(values.max()))
        problem = Problem(
            settings=settings, shape=shape, grid=(1,) * len(shape), slice_mode=slice_mode, totals=totals
        )
        margins = [np.bincount(at, values, size) for at, size in zip(cells.T, shape, strict=True)]
        self._others, self._unit = factors[1:], values_unit(problem)
        rest = [mode for mode in range(len(shape)) if mode != slice_mode]
        prior, others = Prior(problem, [margins[n] for n in rest], values), [factors[n] for n in rest]
        empty = EMPTY_EVENTS * min(float(values.min()), 1.0)
        self._prior = (
            CrossPrior(prior, others, factors[slice_mode], empty) if slice_mode else OwnPrior(prior, others)
        )
        self._mean = math.prod(row_chances(margins[n]) @ factors[n] for n in range(1, len(shape)))
        loss = loss_of(problem).in_units(self._unit)
        assert isinstance(loss, FreeLoss)
        self._loss, self._empty = loss, empty / self._unit
        self._chosen = None
        if math.prod(shape[1:]) > (most := MOST_NUMBERS // settings.rank):
            self._margins, self._most = margins[1:], min(most, MOST_CHOSEN)
            self._chosen = cells_for(self._margins, cells[:, 1:], values, self._most)

    @classmethod
    def of_model(cls, settings: Settings, factors: Sequence[Array], slice_mode: int) -> "LoneSlices":
        """Where the tensor is gone, counts that are drawn from some of its fitted rows take its place."""
        random, loss = np.random.default_rng(0), loss_named(settings.loss)
        assert isinstance(loss, FreeLoss)
        rows, *others = factors
        even, rows = [np.ones(len(each)) for each in others], rows[:: -(-len(rows) // MODELLED_SLICES)]
        cells, stands_for = cells_for(
            even, np.zeros((0, len(others)), np.uint32), np.zeros(0), MODELLED_CELLS
        )
        means = stands_for * loss.derivative(np.zeros(1), rows @ products_at(cells, others).T)
        unit = min(means.sum() / len(rows), 1.0)
        counts = random.poisson(np.minimum(means / unit, 1e18))
        owners, places = np.nonzero(counts)
        values = unit * counts[owners, places]
        return cls(settings, np.c_[owners, cells[places]], values, [rows, *others], slice_mode)

    def rows(self, slices: int, cells: Array, values: Array) -> Array:
        listed, weights = self._chosen or every_cell(list(map(len, self._others)))
        order = np.argsort(cells[:, 0])
        owners, cells, values = cells[order, 0], cells[order, 1:], values[order] / self._unit
        products, found = products_at(listed, self._others), []
        is_whole = self._chosen is None
        at_once = max(1, MOST_NUMBERS // (products.size + products.shape[1] ** 2)) if is_whole else 1
        all_totals = self._unit * np.bincount(owners, values, slices)
        for first in range(0, slices, at_once):
            run = slice(*np.searchsorted(owners, [first, first + at_once]))
            totals = all_totals[first : first + at_once]
            sums = np.tile(self._empty * self._mean, (len(totals), 1))
            sums[owners[run] - first] = 0
            np.add.at(sums, owners[run] - first, values[run, None] * products_at(cells[run], self._others))
            if is_whole:
                found.append(self._solved(sums, totals, products, weights))
                continue
            found.append(self._solved_on_chosen(sums, totals, cells_around(cells[run], len(listed))))
        return np.concatenate(found)

    def _solved_on_chosen(self, sums: Array, totals: Array, own: Array) -> Array:
        """One slice. The cells that suit all slices show where its model is high, and it chooses again."""
        assert self._chosen
        cells, stands_for = with_own(*self._chosen, own)
        row = self._solved(sums, totals, products := products_at(cells, self._others), stands_for)
        means = self._loss.derivative(np.zeros(1), row @ products.T)[0] * (stands_for > 0)
        shares = stands_for * means / (stands_for @ means + 1e-300)
        # Half as before, since the first cells miss most labels of a long mode.
        margins = [
            np.bincount(at, shares, len(fitted)) + fitted / fitted.sum()
            for at, fitted in zip(cells.T, self._margins, strict=True)
        ]
        cells, stands_for = with_own(*cells_for(margins, cells, means, self._most), own)
        return self._solved(sums, totals, products_at(cells, self._others), stands_for)

    def _solved(self, sums: Array, totals: Array, products: Array, stands_for: Array) -> Array:
        """By Newton's method. Each slice ends by its own gain.

        The losses are linear in the values, so they need only the `sums` of those times their `products`.
        """

        def cost(at: Array, rows: Array) -> Array:
            if_absent = self._loss.value(np.zeros(1), rows @ products.T) @ stands_for
            return np.asarray(if_absent - (sums[at] * rows).sum(axis=1) + self._prior.costs(rows, totals[at]))

        rows, moving = np.zeros(sums.shape), np.arange(len(sums))
        costs = cost(moving, rows)
        for _ in range(MOST_STEPS):
            at, before = moving, costs[moving]
            moves = self._moves(sums[moving], totals[moving], rows[moving], products, stands_for)
            for _ in range(HALVINGS):
                gains = (new := cost(at, rows[at] + moves)) < costs[at]
                rows[at[gains]] += moves[gains]
                costs[at[gains]] = new[gains]
                at, moves = at[~gains], moves[~gains] / 2
            if not len(moving := moving[before - costs[moving] > SETTLED * np.abs(before)]):
                break
        return rows

    def _moves(self, sums: Array, totals: Array, rows: Array, products: Array, stands_for: Array) -> Array:
        m, eye, none = rows @ products.T, np.eye(rows.shape[1]), np.zeros(1)
        of_prior, bends = self._prior.derivatives(rows, totals)
        gradients = (stands_for * self._loss.derivative(none, m)) @ products - sums + of_prior
        hessians = ((stands_for * self._loss.curvature(none, m))[:, None] * products.T) @ products
        hessians += bends
        hessians += eye * (DAMPING * hessians + 1e-300)
        return np.asarray(-np.linalg.solve(hessians, gradients[..., None])[..., 0])
