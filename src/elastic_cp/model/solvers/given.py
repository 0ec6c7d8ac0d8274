"""Local steps where only the given cells are observed, for the losses whose factors take either sign."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import FreeLoss
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.linear import conjugate_gradients
from elastic_cp.model.solvers.newton import NewtonSteps, Term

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

    def __init__(
        self,
        loss: FreeLoss,
        ridge: float,
        block: Block,
        blocks: int,
        random: np.random.Generator,
        replicated: bool,
    ) -> None:
        super().__init__(loss, ridge, block, blocks, random)
        self._replicated = replicated
        self.pace = self.replicated_pace = min(self.pace, 1 / (len(block.sizes) - (not replicated)))

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        terms, cells, hessian = self._terms(chunk, rows), chunk.nonzeros, self._slice_hessian
        gradient, curvatures = self._slice_gradient(terms, rows), self._slice_curvatures(chunk, terms)

        def times_hessian(move: Array) -> Array:
            own = cells.sum_into_slices(terms[0].curvature * cells.predict(move, self.others), self.others)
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
