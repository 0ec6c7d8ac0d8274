"""Local steps that take the zeros' gradient from the sum of the model's squares, which has a closed form."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.arithmetic import all_but_each, moment, row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.linear import Hessian
from elastic_cp.model.solvers.newton import NewtonSteps, Term
from elastic_cp.model.solvers.steps import NO_VALUE


class GaussianSteps(NewtonSteps):
    """Every cell has the same curvature, so the Hessian is exact and nothing is sampled."""

    full_refits = 1
    momentum = 0.8
    fine_step = 0.0
    damping = 1e-5
    _squared = 1.0
    """The part of every cell's square that the gradient takes from the closed form."""

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        terms = self._terms(chunk, rows)
        curvature = self._slice_curvatures(chunk, terms)
        gradient = self._slice_gradient(terms, rows)
        gradient += rows @ (self._squared * curvature * self._slice_hessian.moments).astype(np.float32)
        return np.asarray(rows - self._slice_hessian.solve(gradient, curvature))

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        """The very matrices that the steps are solved with. Any others would merge them off the optimum."""
        grams = all_but_each([len(each) * moment(each, None) for each in (rows, *others)])
        hessians = [Hessian(gram, np.diag(gram), self._ridge, self.damping) for gram in grams]
        return [hessian.times(np.eye(rows.shape[1]), np.array([2.0])) for hessian in hessians]

    def absent_cells(
        self, chunk: Chunk, rows: Array, draws_per_entry: float = 1.0
    ) -> tuple[Cells, Array] | None:
        return None if self._loss.quadratic else super().absent_cells(chunk, rows, draws_per_entry)

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        return [Term(chunk.nonzeros, -2 * chunk.x, NO_VALUE)]

    def _slice_curvatures(self, chunk: Chunk, terms: Sequence[Term]) -> Array:
        return self._each_slice_curvature()

    def _each_slice_curvature(self) -> Array:
        return np.array([2.0 * math.prod(map(len, self.others))], np.float32)

    def _trusted(self, move: Array, rows: Array, rate: float) -> Array:
        return move

    def _add_curvatures(self, terms: Sequence[Term]) -> None:
        pass

    def _gradient(self, mode: int, rest_moments: Array) -> Array:
        other = self.others[mode]
        squares = other @ (self._squared * self._slice_moment * rest_moments / len(other)).astype(np.float32)
        return np.asarray(self._gradients[mode] + squares)

    def _row_curvatures(self, mode: int, fraction: float, rate: float) -> Array:
        return np.array([self._slice_curvature / fraction / len(self.others[mode])], np.float32)


class ExactGaussianSteps(GaussianSteps):
    """Whole passes that the owners merge into exactly the step of the whole tensor.

    Each block's own step stays large at the optimum, where only their weighted sum vanishes. So none may be
    shortened on its own, and each is weighed by the very matrix that it was solved with.
    """

    momentum = 0.95
    damping = 1e-4
    largest_growth = math.inf
    exact = True

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._mean_moment = self._mean_squares = None

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        own = self._slice_hessian.times(np.eye(rows.shape[1]), self._each_slice_curvature())
        return [own, *NewtonSteps.curvatures(self, rows, others)[1:]]


class SparseHuberSteps(GaussianSteps):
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

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        return np.asarray(rows + step * (super().refit(chunk, rows, step) - rows))

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        loss, m = self._loss, chunk.nonzeros.predict(rows, self.others)
        present = loss.derivative(chunk.x, m) - 2 * self._squared * m
        absent = self.absent_cells(chunk, rows, self.draws_per_entry)
        assert absent
        cells, stands_for = absent
        gram = (math.prod(map(len, self.others)) * self._slice_hessian.moments).astype(np.float32)
        squares = np.maximum(row_dots(rows @ gram, rows) - chunk.nonzeros.per_slice(m * m), 0)
        m = cells.predict(rows, self.others)
        # A slice whose sample overstates its squares would otherwise seem to gain by growing without end.
        correction = np.minimum(squares / (cells.per_slice(stands_for * m * m) + 1e-30), 2)
        stands_for *= np.repeat(correction, np.diff(cells.starts))
        slopes, weighed = loss.derivative(NO_VALUE, m), (stands_for * m).astype(np.float64)
        self._slopes += float(weighed @ slopes)
        self._squares_seen += 2 * float(weighed @ m)
        beyond = stands_for * (slopes - 2 * self._squared * m)
        return [Term(chunk.nonzeros, present, NO_VALUE), Term(cells, beyond, NO_VALUE)]
