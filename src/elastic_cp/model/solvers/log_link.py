"""Local steps for the losses whose model is a logarithm: of a rate, or of odds.

Their curvature grows exponentially with the model, so a step that looks small on average can make a few
cells cost more than all the rest. Every step here is therefore bounded by what it does at the extremes.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import PoissonLog
from elastic_cp.model.solvers.arithmetic import all_but_each, row_chances
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.newton import NewtonSteps, Term
from elastic_cp.model.solvers.steps import NO_VALUE

LARGEST_SLICE_CHANGE = 2.0
"""Of the model at any cell that a slice's step looks at."""
EXTREME_DEVIATIONS = 3.0
SAMPLED_SLICE_STEP = 0.3
EXTREME_SHARE = 0.3
"""The share of draws that go to the components' extremes. The rest follow the margins."""
LARGEST_SLOPE = 1000.0
"""In mean values: what one drawn cell may add to the gradient of a row that many slices share."""
LEVEL_ROUNDS = 3
"""With a ridge, the best way to spread a level over the components depends on that level."""


class LogLinkSteps(NewtonSteps):
    """For a block that lists all its cells."""

    _loss: PoissonLog
    pace = 0.5
    momentum = 0.0
    change_per_pass = 4.0
    """The most at a row's most extreme cell. A slice is not refitted to such a change for a whole pass."""

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._extremes = [np.abs(other).max(axis=0) + np.float32(1e-20) for other in others]

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        if not rows.any():
            rows = self._level_rows(chunk)
        return super().refit(chunk, rows, step)

    def finish(self, fraction: float, rate: float, scale_shares: Sequence[float]) -> list[Array]:
        # Taking the scale's part out of a gradient would spread the busy rows' noise over the quiet ones.
        moves = super().finish(fraction, rate, [1.0] * len(scale_shares))
        assert self._mean_moment is not None
        slice_extremes = EXTREME_DEVIATIONS * np.sqrt(np.diag(self._mean_moment))
        for move, extremes in zip(moves, all_but_each(self._extremes), strict=True):
            change = np.linalg.norm(move * (slice_extremes * extremes).astype(np.float32), axis=1)
            move /= np.maximum(1, rate * change / (self.change_per_pass * fraction))[:, None]
        return moves

    def _level_rows(self, chunk: Chunk) -> Array:
        """Rows that give each slice about its best constant everywhere. Rows of zeros would give it 1."""
        constant, rates = self._level(chunk)
        levels = self._loss.model_for(rates) - math.log(math.prod(map(len, self.others)))
        return np.asarray(levels[:, None] * constant, np.float32)

    def _level(self, chunk: Chunk) -> tuple[Array, Array]:
        """Rows whose model is about 1 everywhere, and the sum of each slice's rates at their best multiple.

        That is its count, unless a ridge pulls the rates toward 1.
        """
        counts, hessian = chunk.nonzeros.per_slice(chunk.x) + 0.1, self._slice_hessian
        means = [
            np.average(other, axis=0, weights=self._row_weights(n)) for n, other in enumerate(self.others)
        ]
        mean = np.prod(means, axis=0)[None]
        if not self._ridge:
            return hessian.solve(mean, np.ones(1, np.float32)), counts
        at_zero = math.prod(map(len, self.others)) / self._loss.unit
        rates = np.full(len(counts), at_zero)
        for _ in range(LEVEL_ROUNDS):
            constant = hessian.solve(np.ones((len(counts), 1)) * mean, rates)
            constant /= (constant * mean).sum(axis=1, keepdims=True) + 1e-300
            bend = np.square(constant) @ hessian.penalty + 1e-100
            # The level m is best where at_zero * exp(m) + bend * m is the count.
            rates = bend * _wright_omega(np.log(at_zero / bend) + counts / bend)
        return constant, rates

    def _surplus(self, chunk: Chunk) -> Array:
        """By how much a ridge keeps each slice's rates, and so its curvature, above its count."""
        if not self._ridge:
            return NO_VALUE
        return np.asarray(
            np.maximum(self._level(chunk)[1] - chunk.nonzeros.per_slice(chunk.x), 0), np.float32
        )

    def _step_lengths(
        self, best: Array, terms: Sequence[Term], changes: Sequence[Array], step: float
    ) -> Array:
        largest = [t.cells.per_slice(np.abs(c), np.maximum) for t, c in zip(terms, changes, strict=True)]
        return np.asarray(
            np.minimum(np.minimum(best, 1), LARGEST_SLICE_CHANGE / (np.max(largest, axis=0) + 1e-30))
        )


class SampledLogLinkSteps(LogLinkSteps):
    """For a sparse block. A sampled curvature is too noisy to divide by, so the data's counts stand in.

    These short steps serve `tied` where blocks share their slices. `pooled.py` has longer ones for the rest.
    """

    pace = 0.3
    draws_per_entry = 3.0
    change_per_pass = 8.0
    noisy = True
    fine_step = 0.0

    def __init__(
        self,
        loss: PoissonLog,
        ridge: float,
        block: Block,
        blocks: int,
        random: np.random.Generator,
        margins: Sequence[Array],
    ) -> None:
        """`margins` are those of the modes other than the slice mode."""
        super().__init__(loss, ridge, block, blocks, random)
        self._tensor_slices = max(1, block.sizes[block.slice_mode] * blocks)
        self._chances = [row_chances(margin).astype(np.float32) for margin in margins]
        self._mean_value = (
            float(block.values.mean(dtype=np.float64)) / loss.unit if len(block.values) else 1.0
        )

    def _terms_for_others(self, chunk: Chunk, rows: Array) -> list[Term]:
        entries, absent = self._terms(chunk, rows)
        return [entries, absent._replace(slope=np.minimum(absent.slope, LARGEST_SLOPE * self._mean_value))]

    def _guides(self) -> list[Array]:
        """An exponential of a CP model is no CP model. The first column follows the margins instead."""
        return [
            chances[:, None] * np.hstack([np.ones((len(other), 1), np.float32), (other / extremes) ** 4])
            for chances, other, extremes in zip(self._chances, self.others, self._extremes, strict=True)
        ]

    def _slice_guide(self, rows: Array, mass: Array) -> Array:
        reach = np.square(rows * np.prod(self._extremes, axis=0)) + 1e-12
        reach *= EXTREME_SHARE / reach.sum(axis=1, keepdims=True)
        return np.hstack([np.full((len(rows), 1), 1 - EXTREME_SHARE, np.float32), reach])

    def _slice_curvatures(self, chunk: Chunk, terms: Sequence[Term]) -> Array:
        counts = chunk.nonzeros.per_slice(chunk.x) + self._mean_value * (self._mean_entries + 1) / 4
        return np.asarray(counts + self._surplus(chunk))

    def _step_lengths(
        self, best: Array, terms: Sequence[Term], changes: Sequence[Array], step: float
    ) -> Array:
        # Cutting a step short whenever a large cell is drawn would let such cells grow, so some overshoot
        # is allowed.
        return np.asarray(
            np.minimum(super()._step_lengths(2 * best, terms, changes, step), SAMPLED_SLICE_STEP * step)
        )

    def _add_curvatures(self, terms: Sequence[Term]) -> None:
        pass

    def _row_curvatures(self, mode: int, fraction: float, rate: float) -> Array:
        return np.asarray(self._row_weights(mode) * np.float32(self._slice_curvature / fraction))

    def _row_weights(self, mode: int) -> Array:
        """Quiet rows count for more than their data, which makes their noisy steps shorter."""
        return np.asarray(self._chances[mode] + 1 / len(self._chances[mode]))


def _wright_omega(z: Array) -> Array:
    """The w for which w + log(w) is z, by Newton's method on its logarithm, from above."""
    u = np.log(np.maximum(z, 1))
    for _ in range(5):
        u -= (np.exp(u) + u - z) / (np.exp(u) + 1)
    return np.asarray(np.exp(u))
