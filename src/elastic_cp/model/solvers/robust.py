"""Local steps for Huber's loss, which each slice smooths as far as `thresholds.py` says."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import Huber
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.newton import NewtonSteps, Term
from elastic_cp.model.solvers.squares import GaussianSteps
from elastic_cp.model.solvers.steps import NO_VALUE
from elastic_cp.model.solvers.thresholds import Thresholds


class _Smoothed(NewtonSteps):
    def __init__(
        self, loss: Huber, ridge: float, block: Block, blocks: int, random: np.random.Generator, unit: float
    ) -> None:
        super().__init__(loss, ridge, block, blocks, random)
        self._own, self._thresholds = loss.parameter, Thresholds(loss.parameter, block, unit, self.noisy)

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._thresholds.measure(others)

    def soften(self, step: float) -> bool:
        self._thresholds.set_step(step)
        return self._thresholds.are_raised

    def refit_efforts(self, final: bool) -> Sequence[int]:
        return [1] * (self.full_refits + self._thresholds.rounds_left)

    def end_round(self) -> None:
        self._thresholds.end_round()

    def _weights(self, chunk: Chunk, cells: Cells) -> Array:
        return np.repeat(self._thresholds.weights(chunk), np.diff(cells.starts))

    def _curvature(self, weights: Array, residuals: Array) -> Array:
        """Of the least parabola above the smoothed loss. Times the residual, it is the slope."""
        return np.asarray(2 * np.minimum(weights, self._own / np.maximum(np.abs(residuals), self._own)))


class ListedHuberSteps(_Smoothed):
    """Reweighted least squares, on a block that visits all its cells."""

    least_curvature = 1e-20
    """No curvature is sampled, and a label in a large unit has as much less as its unit is larger."""

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        terms = []
        absent = self.absent_cells(chunk, rows)
        for cells, x, stands_for in [
            (chunk.nonzeros, *self._loss.exposed(chunk.x, chunk.observed)),
            *([(absent[0], 0, self.observed(chunk, *absent))] if absent else []),
        ]:
            residuals = cells.predict(rows, self.others) - x
            curvature = stands_for * self._curvature(self._weights(chunk, cells), residuals)
            terms.append(Term(cells, curvature * residuals, curvature))
        return terms


class SparseHuberSteps(_Smoothed, GaussianSteps):
    """An absent cell costs a part of its square, and a sampled remainder.

    The part is the one that leaves least to the sample. With the whole square, a model that is far beyond the
    threshold would have a remainder, and so a noise, far above the gradient itself.
    """

    full_refits = 8
    pace = 0.6
    momentum = 0.7
    fine_step = 1 / 4
    draws_per_entry = 0.5
    damping = 1e-2
    noisy = True
    curvatures = NewtonSteps.curvatures
    _slopes = _squares_seen = 0.0
    """Sums over the absent cells since the mini-batch began: of the slope times `m`, and the square's."""

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        if self._squares_seen > 0:
            self._squared = self._slopes / self._squares_seen
        self._slopes = self._squares_seen = 0.0

    def _guide(self, rows: Array) -> Array:
        return np.asarray(np.abs(rows))

    def _slice_curvatures(self, chunk: Chunk, terms: Sequence[Term]) -> Array:
        return np.asarray(self._each_slice_curvature() * self._thresholds.weights(chunk))

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        return np.asarray(rows + step * (super().refit(chunk, rows, step) - rows))

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        m, weights = chunk.nonzeros.predict(rows, self.others), self._weights(chunk, chunk.nonzeros)
        x, observed = self._loss.exposed(chunk.x, chunk.observed)
        present = observed * self._curvature(weights, m - x) * (m - x) - 2 * self._squared * weights * m
        absent = self.absent_cells(chunk, rows, self.draws_per_entry)
        assert absent
        cells, stands_for = absent
        gram = (math.prod(map(len, self.others)) * self._slice_hessian.moments).astype(np.float32)
        squares = np.maximum(row_dots(rows @ gram, rows) - chunk.nonzeros.per_slice(m * m), 0)
        m = cells.predict(rows, self.others)
        # A slice whose sample overstates its squares would otherwise seem to gain by growing without end.
        correction = np.minimum(squares / (cells.per_slice(stands_for * m * m) + 1e-30), 2)
        stands_for *= np.repeat(correction, np.diff(cells.starts))
        weights = self._weights(chunk, cells)
        slopes = self.observed(chunk, cells, self._curvature(weights, m) * m)
        weighed = (stands_for * m).astype(np.float64)
        self._slopes += float(weighed @ slopes)
        self._squares_seen += 2 * float(weighed @ (weights * m))
        beyond = stands_for * (slopes - 2 * self._squared * weights * m)
        return [Term(chunk.nonzeros, present, NO_VALUE), Term(cells, beyond, NO_VALUE)]
