"""Fits new slices to fixed patterns under a log link, each as if it came alone.

A job takes its prior from its own tensor, so there a slice's row depends on the slices that come with it.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import FreeLoss, loss_of
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.solvers.cells import products_at
from elastic_cp.model.solvers.prior import Prior
from elastic_cp.model.solvers.units import values_unit

MOST_NUMBERS = 1 << 24
"""Cells times the rank, of the slices that are fitted at once."""
MOST_STEPS, HALVINGS, SETTLED, DAMPING = 100, 30, 1e-10, 1e-9


class LoneSlices:
    """Keeps the prior of the tensor that was fitted. The slices are those of the first mode."""

    def __init__(
        self, settings: Settings, slices: int, cells: Array, values: Array, others: Sequence[Array]
    ) -> None:
        shape, total = (slices, *map(len, others)), float(values.sum())
        totals = Totals(len(values), total, total, float(values @ values), float(values.max()))
        problem = Problem(settings=settings, shape=shape, grid=(1,) * len(shape), slice_mode=0, totals=totals)
        margins = [np.bincount(at, values, size) for at, size in zip(cells.T[1:], shape[1:], strict=True)]
        self._others, self._unit, self._prior = others, values_unit(problem), Prior(problem, margins, values)
        self._prior.begin(others)
        loss = loss_of(problem).in_units(self._unit)
        assert isinstance(loss, FreeLoss)
        self._loss = loss

    def rows(self, slices: int, cells: Array, values: Array) -> Array:
        sizes, order = tuple(map(len, self._others)), np.argsort(cells[:, 0])
        products = products_at(np.indices(sizes).reshape(len(sizes), -1).T, self._others)
        owners, places = cells[order, 0], np.ravel_multi_index(tuple(cells[order, 1:].T), sizes)
        found, at_once = [], max(1, MOST_NUMBERS // (products.size + products.shape[1] ** 2))
        for first in range(0, slices, at_once):
            run = slice(*np.searchsorted(owners, [first, first + at_once]))
            x = np.zeros((min(at_once, slices - first), math.prod(sizes)))
            np.add.at(x, (owners[run] - first, places[run]), values[order[run]] / self._unit)
            found.append(self._solved(x, products))
        return np.concatenate(found)

    def _solved(self, x: Array, products: Array) -> Array:
        """By Newton's method. Each slice ends by its own gain."""

        def cost(at: Array, rows: Array) -> Array:
            return np.asarray(
                self._loss.value(x[at], rows @ products.T).sum(axis=1) + self._prior.costs(rows)
            )

        rows, moving = np.zeros((len(x), products.shape[1])), np.arange(len(x))
        costs = cost(moving, rows)
        for _ in range(MOST_STEPS):
            at, moves, before = moving, self._moves(x[moving], rows[moving], products), costs[moving]
            for _ in range(HALVINGS):
                gains = (new := cost(at, rows[at] + moves)) < costs[at]
                rows[at[gains]] += moves[gains]
                costs[at[gains]] = new[gains]
                at, moves = at[~gains], moves[~gains] / 2
            if not len(moving := moving[before - costs[moving] > SETTLED * np.abs(before)]):
                break
        return rows

    def _moves(self, x: Array, rows: Array, products: Array) -> Array:
        m, eye = rows @ products.T, np.eye(rows.shape[1])
        of_prior, holds = self._prior.slice_gradient(rows)
        gradients = self._loss.derivative(x, m) @ products + of_prior
        hessians = (self._loss.curvature(x, m)[:, None] * products.T) @ products
        hessians += self._prior.times_hessian(eye, holds[:, None])
        hessians += eye * (DAMPING * hessians + 1e-300)
        return np.asarray(-np.linalg.solve(hessians, gradients[..., None])[..., 0])
