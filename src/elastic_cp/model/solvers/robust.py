"""Local steps for Huber's loss, which each slice smooths as far as `thresholds.py` says."""

import functools
import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import Huber
from elastic_cp.model.solvers.arithmetic import all_but_each, column_sums, row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.large_cells import WatchedCells
from elastic_cp.model.solvers.newton import NewtonSteps, System, Term
from elastic_cp.model.solvers.squares import GaussianSteps
from elastic_cp.model.solvers.steps import NO_VALUE, lists_its_cells
from elastic_cp.model.solvers.thresholds import Thresholds

LENGTHS = np.array([1, 4, 16, 64], np.float32)
EXACT = (0.9, 0.0, 1e-3, math.inf)
"""The momentum, fine step, damping and largest growth of exact steps. With more momentum, or any in the
slices, components that cancel grow until the fit swings."""


class _Smoothed(NewtonSteps):
    def __init__(
        self, loss: Huber, ridge: float, block: Block, blocks: float, random: np.random.Generator, unit: float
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

    def end_round(self, final: bool) -> bool:
        self._thresholds.end_round()
        return False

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
        x, observed = self._loss.exposed(chunk.x, chunk.observed)
        residuals = chunk.nonzeros.predict(rows, self.others) - x
        curvature = self._curvature(observed * self._weights(chunk, chunk.nonzeros), residuals)
        terms = [Term(chunk.nonzeros, curvature * residuals, curvature)]
        if absent := self.absent_cells(chunk, rows, self.draws_per_entry):
            m = absent[0].predict(rows, self.others)
            curvature = absent[1] * self._curvature(
                self.observed(chunk, absent[0], self._weights(chunk, absent[0])), m
            )
            terms.append(Term(absent[0], curvature * m, curvature))
        return terms


class MaskedHuberSteps(ListedHuberSteps):
    """The same, where cells are unknown and values lie far above the threshold. A sparse block draws cells.

    The model may grow freely where nothing was observed, so the noise of correcting a closed form would too.
    """

    listing = 8
    draws_per_entry = 8.0

    def __init__(
        self, loss: Huber, ridge: float, block: Block, blocks: float, random: np.random.Generator, unit: float
    ) -> None:
        if not lists_its_cells(block, blocks, self.listing):
            self.noisy, self.least_curvature = True, NewtonSteps.least_curvature
        super().__init__(loss, ridge, block, blocks, random, unit)

    def _guide(self, rows: Array) -> Array:
        return np.asarray(np.abs(rows))


class SparseHuberSteps(_Smoothed, GaussianSteps):
    """An absent cell costs its square, unless the model is beyond the threshold there.

    Such cells are listed if they are few, and the steps are then exact. Otherwise they are sampled.

    A slice whose threshold is raised smooths its nonzeros alone. To it an absent cell costs the model's
    magnitude, which has a kink at zero. The components' magnitudes bound that, and their sum has a closed
    form, so the step is that of a lasso. Drawn cells that are past the kink count by their own slope instead.
    """

    full_refits = 8
    pace = 0.6
    momentum = 0.7
    fine_step = 1 / 4
    draws_per_entry = 0.5
    damping = 1e-2
    noisy = True
    curvatures = NewtonSteps.curvatures
    may_list = False
    """Only for private slices, in whole passes and with no mask."""
    _is_listing = _is_added = False
    _listed: tuple[Array, Cells, Array] | None = None
    """Of the latest terms: the model at the nonzeros, the cells beyond the threshold, and the model there."""

    @functools.cached_property
    def _watched(self) -> WatchedCells:
        return WatchedCells(self._own)

    def soften(self, step: float) -> bool:
        is_raised = super().soften(step)
        self._is_listing = self.may_list and self._thresholds.allow_listing
        self.exact, self.noisy = self._is_listing, not self._is_listing
        kind = type(self)
        usual = kind.momentum, kind.fine_step, kind.damping, kind.largest_growth
        self.momentum, self.fine_step, self.least_damping, self.largest_growth = (
            EXACT if self.exact else usual
        )
        return is_raised

    def null_losses(self, chunk: Chunk, means: Sequence[Array]) -> Array:
        return chunk.nonzeros.per_slice(self._loss.value(chunk.x.astype(np.float64), NO_VALUE))

    def refitted_losses(self, chunk: Chunk, rows: Array) -> Array | None:
        if not self._is_added:
            self._terms(chunk, rows)
        if not self._listed:
            return None
        (m, cells, large), loss = self._listed, self._loss
        present = chunk.nonzeros.per_slice(loss.value(chunk.x, m) - m * m)
        saved = cells.per_slice(np.square(large - large.clip(-self._own, self._own)))
        return np.asarray(self._squares_of(rows) + present - saved)

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._other_kinks = [np.zeros_like(other) for other in others]
        self._kinkless: list[tuple[Cells, Array]] = []
        """Of the latest terms' raised slices: the cells to take out of the closed form, and how often."""

    def _guide(self, rows: Array) -> Array:
        return np.asarray(np.abs(rows))

    def _slice_curvatures(self, chunk: Chunk, terms: Sequence[Term]) -> Array:
        return np.asarray(self._each_slice_curvature() * self._thresholds.weights(chunk))

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        terms, hessian = self._terms(chunk, rows), self._slice_hessian
        curvature, is_near = self._slice_curvatures(chunk, terms), self._thresholds.weights(chunk) == 1
        gradient = self._slice_gradient(terms, rows)
        gradient += (is_near * curvature)[:, None] * (rows @ hessian.moments.astype(np.float32))
        if not self._kinkless:
            return np.asarray(rows - step * hessian.solve(gradient, curvature))
        sizes = list(map(np.abs, self.others))
        present, past = (cells.sum_into_slices(count, sizes) for cells, count in self._kinkless)
        absent = np.outer(~is_near, math.prod(map(column_sums, sizes))).astype(np.float32) - present
        kinks = 2 * self._own * (absent - past)
        move = hessian.move_with_kinks(rows, gradient + kinks * np.sign(rows), curvature, kinks)
        lengths = self._lengths(chunk, rows, move, row_dots(np.abs(move), absent))
        return np.asarray(rows + step * np.where(is_near, 1, lengths)[:, None] * move)

    def _lengths(self, chunk: Chunk, rows: Array, move: Array, at_zeros: Array) -> Array:
        """How often each slice surely gains by taking its move, which changes a cell by one threshold."""
        cells, (x, _) = chunk.nonzeros, self._loss.exposed(chunk.x, chunk.observed)
        residuals, changes = cells.predict(rows, self.others) - x, cells.predict(move, self.others)
        costs = [cells.per_slice(np.abs(residuals + each * changes)) + each * at_zeros for each in LENGTHS]
        return np.asarray(LENGTHS[np.argmin(costs, axis=0)])

    def add(self, chunk: Chunk, rows: Array) -> None:
        super().add(chunk, rows)
        self._is_added = True
        if not self._kinkless:
            return
        weights, sizes = self._thresholds.weights(chunk), list(map(np.abs, self.others))
        raised = rows * (weights < 1)[:, None]
        sums = all_but_each([column_sums(each) for each in (np.abs(raised), *sizes)])[1:]
        grams = all_but_each([raised.T @ (weights[:, None] * raised), *(x.T @ x for x in self.others)])[1:]
        smooth = [cells.sum_into_others(count, np.abs(rows), sizes) for cells, count in self._kinkless]
        for mode, other in enumerate(self.others):
            kinks = 2 * self._own * (sums[mode] - sum(parts[mode] for parts in smooth))
            self._other_kinks[mode] += kinks
            self._gradients[mode] += kinks * np.sign(other) - other @ (2 * grams[mode])

    def _solve(self, systems: Sequence[System], fraction: float) -> list[Array]:
        if not any(kinks.any() for kinks in self._other_kinks):
            return super()._solve(systems, fraction)
        return [
            hessian.move_with_kinks(other, -descent, curvatures, kinks / fraction)
            for (descent, hessian, curvatures), other, kinks in zip(
                systems, self.others, self._other_kinks, strict=True
            )
        ]

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        m, own = chunk.nonzeros.predict(rows, self.others), self._own
        self._listed, self._kinkless, self._is_added = None, [], False
        if self._is_listing and not self._thresholds.are_raised:
            if cells := self._watched.of(chunk, rows, self.others):
                self._listed = m, cells, (large := cells.predict(rows, self.others))
                present, beyond = (m - chunk.x).clip(-own, own) - m, large.clip(-own, own) - large
                return [Term(chunk.nonzeros, 2 * present, NO_VALUE), Term(cells, 2 * beyond, NO_VALUE)]
            self.may_list = self._is_listing = False
        return self._sampled_terms(chunk, rows, m)

    def _sampled_terms(self, chunk: Chunk, rows: Array, m: Array) -> list[Term]:
        weights = self._weights(chunk, chunk.nonzeros)
        x, observed = self._loss.exposed(chunk.x, chunk.observed)
        is_near = weights == 1
        present = self._curvature(observed * weights, m - x) * (m - x) - 2 * m * is_near
        self._kinkless = [] if is_near.all() else [(chunk.nonzeros, ~is_near)]
        absent = self.absent_cells(chunk, rows, self.draws_per_entry)
        assert absent
        cells, stands_for = absent
        gram = (math.prod(map(len, self.others)) * self._slice_hessian.moments).astype(np.float32)
        squares = np.maximum(row_dots(rows @ gram, rows) - chunk.nonzeros.per_slice(m * m), 0)
        m, weights = cells.predict(rows, self.others), self._weights(chunk, cells)
        curvature = self._curvature(self.observed(chunk, cells, weights), m)
        slopes, is_near = curvature * m, weights == 1
        # A dark cell has no kink either.
        past_kink = stands_for * (~is_near & ((weights * np.abs(m) > self._own) | (curvature == 0)))
        # A slice whose sample overstates its squares would otherwise seem to gain by growing without end.
        correction = np.minimum(squares / (cells.per_slice(stands_for * m * m) + 1e-30), 2)
        if self._kinkless:
            self._kinkless.append((cells, past_kink))
        stands_for *= np.repeat(correction, np.diff(cells.starts)) * is_near
        beyond = stands_for * (slopes - 2 * m) + past_kink * slopes
        return [Term(chunk.nonzeros, present, NO_VALUE), Term(cells, beyond, NO_VALUE)]
