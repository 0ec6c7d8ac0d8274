"""Fits a small table as a whole array, in float64, under any loss and with a weight for each cell.

A cell whose weight is 0 is unknown. The modes take turns: non-negative rows take multiplicative steps, and
the others Newton steps, each row with its own Hessian.
"""

import functools
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import FreeLoss, NonnegativeLoss, loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.prior import Prior
from elastic_cp.model.solvers.units import values_unit

TINY = 1e-300
LEAST_ENTRY = 1e-12
"""Of the largest, since a multiplicative step cannot bring back a zero."""
DAMPING = 1e-4
LARGEST_LOG_CHANGE = 2.0
"""By which a step may raise a log link's model at any cell."""


class Table:
    def __init__(self, problem: Problem, margins: Sequence[Array]) -> None:
        self._loss, self._ridge, self._own = loss_of(problem), problem.settings.ridge, problem.slice_mode
        self._prior = Prior(problem, self._shared(margins)) if self._loss.log_link else None
        self._prior_unit = values_unit(problem)

    def swept(self, x: Array, weights: Array, factors: Sequence[Array]) -> list[Array]:
        """After a step of each mode."""
        factors = list(factors)
        for mode in range(x.ndim):
            by_row = (np.moveaxis(each, mode, 0).reshape(x.shape[mode], -1) for each in (x, weights))
            step = self._multiplied if self._loss.nonnegative else self._solved
            factors[mode] = step(mode, factors, _products(factors[:mode] + factors[mode + 1 :]), *by_row)
        return factors

    def _multiplied(self, mode: int, factors: list[Array], rest: Array, x: Array, weights: Array) -> Array:
        loss, rows = self._loss, factors[mode]
        assert isinstance(loss, NonnegativeLoss)
        m = rows @ rest.T + TINY
        rise = (weights * loss.rise(m)) @ rest + self._ridge_slopes(mode, factors)
        moved = rows * ((weights * loss.fall(x, m)) @ rest / (rise + TINY)) ** loss.damping
        return np.asarray(np.maximum(moved, LEAST_ENTRY * moved.max()))

    def _ridge_slopes(self, mode: int, factors: list[Array]) -> Array | float:
        if not self._ridge:
            return 0.0
        summed = [self._loss.by_counts and n != self._own for n in range(len(factors))]
        parts = [
            rows.sum(axis=0, keepdims=True) if each else rows
            for rows, each in zip(factors, summed, strict=True)
        ]
        squares = [np.square(each).sum(axis=0) for n, each in enumerate(parts) if n != mode]
        return np.asarray(2 * self._ridge * np.prod(squares, axis=0) * parts[mode])

    def _solved(self, mode: int, factors: list[Array], rest: Array, x: Array, weights: Array) -> Array:
        loss, rows = self._loss, factors[mode]
        assert isinstance(loss, FreeLoss)
        m = rows @ rest.T
        if loss.robust:  # Its threshold is for what was observed, as in `of_entries`.
            x, m = weights * x, weights * m
        slopes = loss.derivative(x, m) * (1 if loss.robust else weights)
        slopes = slopes @ rest + self._ridge_slopes(mode, factors)
        bends = weights * loss.curvature(x, m)
        if self._prior:
            self._prior.begin(self._shared(factors))
            own = factors[self._own]
            of_prior = (
                self._prior.slice_gradient(own)[0]
                if mode == self._own
                else self._prior.other_gradients(own)[mode - (mode > self._own)]
            )
            slopes += self._prior_unit * of_prior
            chances = [each[:, None] for each in self._prior.chances]
            chances.insert(self._own, np.full((len(own), 1), self._prior.weight * self._prior_unit))
            bends = bends + chances[mode] * _products(chances[:mode] + chances[mode + 1 :]).T
        hessians = np.stack([(bends * column) @ rest for column in rest.T], axis=1)
        diagonals = np.einsum("irr->ir", hessians)
        diagonals += (DAMPING * bends.mean(axis=1, keepdims=True) + 2 * self._ridge) * np.square(rest).sum(
            axis=0
        ) + TINY
        moves = -np.linalg.solve(hessians, slopes[..., None])[..., 0]
        if loss.log_link:
            moves /= np.maximum((moves @ rest.T).max(axis=1, keepdims=True) / LARGEST_LOG_CHANGE, 1)
        return np.asarray(rows + moves)

    def _shared(self, by_mode: Sequence[Array]) -> list[Array]:
        return [each for mode, each in enumerate(by_mode) if mode != self._own]


def model_of(factors: Sequence[Array]) -> Array:
    """At every cell."""
    return np.asarray(factors[0] @ _products(factors[1:]).T).reshape([len(rows) for rows in factors])


def _products(factors: Sequence[Array]) -> Array:
    """The Khatri-Rao product."""
    return functools.reduce(
        lambda first, second: (first[:, None] * second).reshape(-1, first.shape[1]), factors
    )
