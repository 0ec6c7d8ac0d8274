"""Local steps where only the given cells are observed, for the losses whose factors take either sign."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import FreeLoss
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.linear import conjugate_gradients
from elastic_cp.model.solvers.newton import NewtonSteps, System, Term
from elastic_cp.model.solvers.prior import Prior
from elastic_cp.model.solvers.units import ridge_in_units

ITERATIONS = 3
"""Of conjugate gradients."""
LARGEST_LOG_STEP = 1.0
"""A Newton step on an exponential is trusted to change no cell's logarithm by more."""


class GivenCellSteps(NewtonSteps):
    """Each slice has cells of its own, and so a Hessian of its own."""

    momentum = 0.8
    damping = 1e-3
    _usual = 0.0
    """A slice's total curvature. The owners need weights of about 1."""

    def __init__(self, loss: FreeLoss, problem: Problem, block: Block, random: np.random.Generator) -> None:
        super().__init__(loss, ridge_in_units(problem), block, problem.blocks, random)
        self._replicated = not problem.has_private_slices
        self.pace = self.replicated_pace = min(self.pace, 1 / (len(block.sizes) - problem.has_private_slices))
        self._prior = None
        if loss.log_link:
            pairs = zip(block.sizes, problem.shape, strict=True)
            even = [np.full(rows, problem.totals.absolute / size) for rows, size in pairs]
            self._prior = Prior(problem, even[: block.slice_mode] + even[block.slice_mode + 1 :])
            self.momentum, self.fine_step = NewtonSteps.momentum, 0.0

    def prior_costs(self, rows: Array) -> Array:
        return self._prior.costs(rows) if self._prior else super().prior_costs(rows)

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        if self._prior:
            self._prior.begin(others)
        self._added: list[tuple[Cells, Array]] = []

    def add(self, chunk: Chunk, rows: Array) -> None:
        super().add(chunk, rows)
        if self._prior:
            self._added.append((chunk.nonzeros, rows))
            for gradient, part in zip(self._gradients, self._prior.other_gradients(rows), strict=True):
                gradient += part

    def _solve(self, systems: Sequence[System], fraction: float) -> list[Array]:
        """A row whose step is cut short counts as that much stiffer, so that blocks' steps still add up."""
        moves = super()._solve(systems, fraction)
        for mode, move in enumerate(moves if self._added else ()):
            excess, moved = (
                np.ones(len(move), np.float32),
                [*self.others[:mode], move, *self.others[mode + 1 :]],
            )
            for cells, rows in self._added:
                np.maximum.at(
                    excess, cells.indices[:, mode], np.abs(cells.predict(rows, moved)) / LARGEST_LOG_STEP
                )
            move /= excess[:, None]
            systems[mode].curvatures[:] *= excess
        return moves

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        terms, cells, hessian = self._terms(chunk, rows), chunk.nonzeros, self._slice_hessian
        gradient, curvatures = self._slice_gradient(terms, rows), self._slice_curvatures(chunk, terms)
        if prior := self._prior:
            of_prior, holds = prior.slice_gradient(rows)
            gradient, curvatures = gradient + of_prior, curvatures + holds[:, 0]

        def times_hessian(move: Array) -> Array:
            own = cells.times_hessians(terms[0].curvature, move, self.others)
            own = own + prior.times_hessian(move, holds) if prior else own
            return np.asarray(own + hessian.times(move, self.slice_prior * curvatures))

        def precondition(rest: Array) -> Array:
            return hessian.solve(rest, curvatures)

        if self._replicated:  # The owners can weigh a step only by a Hessian that the slices share.
            move = precondition(gradient)
        else:
            move = conjugate_gradients(times_hessian, precondition, gradient, ITERATIONS, row_dots)
        excess = np.ones(len(rows), np.float32)
        if self._loss.log_link:
            change = cells.per_slice(np.abs(cells.predict(move, self.others)), np.maximum)
            excess = np.maximum(excess, change / LARGEST_LOG_STEP)
        self._usual = self._usual or float(curvatures.mean()) + 1e-6
        self.slice_weights = np.maximum(curvatures * excess / self._usual, 1e-3)[:, None]
        excess = self.slice_weights[:, 0] * self._usual / curvatures if self._replicated else excess
        return np.asarray(rows - move / excess[:, None])

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        own = self._slice_hessian.times(np.eye(rows.shape[1]), np.array([self._usual]))
        return [own, *super().curvatures(rows, others)[1:]]

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        loss, m = self._loss, chunk.nonzeros.predict(rows, self.others)
        x, weights = loss.exposed(chunk.x, chunk.observed)
        slope, curvature = loss.derivative(x, m), loss.curvature(x, m)
        if loss.log_link:  # Far from a value, the curvature vanishes and the slope does not.
            curvature = np.maximum(curvature, np.abs(slope) / 2)
        return [Term(chunk.nonzeros, weights * slope, weights * curvature)]
