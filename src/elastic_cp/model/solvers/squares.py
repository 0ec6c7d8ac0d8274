"""Local steps that take the zeros' gradient from the sum of the model's squares, which has a closed form."""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.arithmetic import all_but_each, moment, row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.linear import Hessian, conjugate_gradients
from elastic_cp.model.solvers.lost_squares import LostSquares
from elastic_cp.model.solvers.newton import NewtonSteps, Term
from elastic_cp.model.solvers.steps import JOINT_PACE, NO_VALUE

EXACT_MOMENTUM, EXACT_DAMPING = 0.95, 1e-4
ITERATIONS, TRUST = 3, 0.99
"""Of conjugate gradients under a mask, and the part of the unobserved curvature that they take away."""


class GaussianSteps(NewtonSteps):
    """Every cell has the same curvature, so the Hessian is exact and nothing is sampled."""

    full_refits = 1
    momentum = 0.8
    fine_step = 0.0
    damping = 1e-5

    def make_exact(self, moving_modes: int) -> None:
        """For whole passes, which the owners merge into exactly the step of the whole tensor.

        Each block's own step stays large at the optimum, where only their weighted sum vanishes. So none may
        be shortened on its own, and each is weighed by the very matrix that it was solved with.
        """
        self.exact, self.momentum, self.largest_growth = True, EXACT_MOMENTUM, math.inf
        self.damping = self.least_damping = EXACT_DAMPING
        self.pace = self.replicated_pace = min(1, JOINT_PACE / moving_modes)

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        if self.exact:
            self._mean_moment = self._mean_squares = None

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        terms = self._terms(chunk, rows)
        curvature = self._slice_curvatures(chunk, terms)
        self._pulls = gradient = self._slice_gradient(terms, rows)
        if self._ridge:
            self._pulls = gradient - self._slice_hessian.penalty * rows
        gradient = gradient + curvature[:, None] * (rows @ self._slice_hessian.moments.astype(np.float32))
        return np.asarray(rows - self._slice_move(chunk, rows, gradient, curvature))

    def refitted_losses(self, chunk: Chunk, rows: Array) -> Array | None:
        own = self._squares_of(rows) + row_dots(self._pulls, rows)
        return np.asarray(self.null_losses(chunk, ()) + own - self.lost_squares(chunk, rows))

    def _squares_of(self, rows: Array) -> Array:
        """Each slice's sum of the model's squares."""
        gram = self._each_slice_curvature() / 2 * self._slice_hessian.moments
        return row_dots(rows @ gram.astype(np.float32), rows).astype(np.float64)

    def null_losses(self, chunk: Chunk, means: Sequence[Array]) -> Array:
        squares = np.square(chunk.x if chunk.observed is None else chunk.x / np.sqrt(chunk.observed))
        return chunk.nonzeros.per_slice(squares).astype(np.float64)

    def _slice_move(self, chunk: Chunk, rows: Array, gradient: Array, curvature: Array) -> Array:
        return self._slice_hessian.solve(gradient, curvature)

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        """The very matrices that the steps are solved with. Any others would merge them off the optimum."""
        if self.exact:
            own = self._slice_hessian.times(np.eye(rows.shape[1]), self._each_slice_curvature())
            return [own, *super().curvatures(rows, others)[1:]]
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
        squares = other @ (self._slice_moment * rest_moments / len(other)).astype(np.float32)
        return np.asarray(self._gradients[mode] + squares)

    def _row_curvatures(self, mode: int, fraction: float, rate: float) -> Array:
        return np.array([self._slice_curvature / fraction / len(self.others[mode])], np.float32)


class MaskedGaussianSteps(GaussianSteps):
    """Takes what was not observed out of the closed form. The whole Hessian still bounds the true one."""

    full_refits = 3
    private = False
    """Then a slice is solved with its own Hessian."""

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        assert self._block.mask
        self._lost = LostSquares(self._block.mask, self._block.slice_mode, others)
        self._added: list[tuple[Array, Array]] = []

    def lost_squares(self, chunk: Chunk, rows: Array) -> Array:
        rows = rows[:, : self.others[0].shape[1]]
        return row_dots(rows.astype(np.float64), self._lost.of_slices(chunk.first, rows))

    def _slice_move(self, chunk: Chunk, rows: Array, gradient: Array, curvature: Array) -> Array:
        hessian, gradient = self._slice_hessian, gradient - 2 * self._lost.of_slices(chunk.first, rows)
        if not self.private:
            return hessian.solve(gradient, curvature)
        return conjugate_gradients(
            lambda move: hessian.times(move, curvature) - 2 * TRUST * self._lost.of_slices(chunk.first, move),
            lambda rest: hessian.solve(rest, curvature),
            gradient,
            ITERATIONS,
            row_dots,
        )

    def add(self, chunk: Chunk, rows: Array) -> None:
        super().add(chunk, rows)
        self._added.append((np.arange(chunk.first, chunk.first + len(rows)), rows))

    def finish(self, fraction: float, rate: float, scale_shares: Sequence[float]) -> list[Array]:
        slices, rows = map(np.concatenate, zip(*self._added, strict=True))
        for gradient, lost in zip(self._gradients, self._lost.of_others(slices, rows), strict=True):
            gradient -= 2 * lost
        return super().finish(fraction, rate, scale_shares)
