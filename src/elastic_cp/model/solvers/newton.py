"""Local steps for the losses whose factors take either sign.

A row's step is its gradient divided by an estimate of its Hessian: the row's total curvature, times the
elementwise product of the other modes' second moments. For the Gaussian loss that is exact, the zeros'
gradient comes from the same matrices, and a full step is one of alternating least squares.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import FreeLoss
from elastic_cp.model.solvers.arithmetic import all_but_each, blend, column_sums, moment, row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.solvers.chunks import Chunk
from elastic_cp.model.solvers.linear import Hessian
from elastic_cp.model.solvers.steps import Steps

LARGEST_DAMPING = 0.1


class Term(NamedTuple):
    """Part of a chunk's loss: its derivatives with respect to the model at some cells."""

    cells: Cells
    slope: Array
    curvature: Array


class System(NamedTuple):
    """What a mode's step is solved from, scaled to the whole block."""

    descent: Array
    hessian: Hessian
    curvatures: Array


class NewtonSteps(Steps):
    """The steps for any loss, with each row's curvature summed over its cells."""

    pace = replicated_pace = 0.65
    momentum = 0.5
    fine_step = 1 / 4
    damping = 1e-2
    draws_per_entry = 1.0
    largest_growth = 0.5
    least_curvature = 1e-3
    """Of a row, against the mean one, since a sample may miss most of it."""

    def __init__(
        self, loss: FreeLoss, ridge: float, block: Block, blocks: float, random: np.random.Generator
    ) -> None:
        super().__init__(ridge, block, blocks, random)
        self._loss, self.least_damping = loss, self.damping
        self._mean_curvatures: list[Array | None] = [None] * (len(block.sizes) - 1)
        self._mean_moment: Array | None = None
        self._mean_squares: Array | None = None

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._moments = [self._moment(mode, other) for mode, other in enumerate(others)]
        self._squares = [column_sums(other * other) for other in others]
        self._slice_hessian = Hessian(
            np.prod(self._moments, axis=0), np.prod(self._squares, axis=0), self._ridge, self.damping
        )
        rank = others[0].shape[1]
        self._gradients = [np.zeros_like(other) for other in others]
        self._curvatures = [np.zeros(len(other), np.float32) for other in others]
        self._slice_moment, self._slice_squares = np.zeros((rank, rank)), np.zeros(rank)
        self._slice_curvature = 1e-300
        self._systems: Sequence[System] = ()

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        terms = self._terms(chunk, rows)
        gradient = self._slice_gradient(terms, rows)
        move = self._slice_hessian.solve(gradient, self._slice_curvatures(chunk, terms))
        changes = [term.cells.predict(move, self.others) for term in terms]
        bend = sum(t.cells.per_slice(t.curvature * c * c) for t, c in zip(terms, changes, strict=True))
        if self._ridge:
            bend += (move * move) @ self._slice_hessian.penalty
        # The Hessian is only an estimate, so each slice's step is held against its true curvature.
        best = row_dots(gradient, move) / np.maximum(bend, 1e-30)
        return np.asarray(rows - move * best.clip(0, 2)[:, None])

    def add(self, chunk: Chunk, rows: Array) -> None:
        terms = self._terms_for_others(chunk, rows)
        for term in terms:
            parts = term.cells.sum_into_others(term.slope, rows, self.others)
            for gradient, part in zip(self._gradients, parts, strict=True):
                gradient += part
        self._add_curvatures(terms)
        curvatures = self._slice_curvatures(chunk, terms)
        total = float(curvatures.mean(dtype=np.float64)) * len(rows)
        self._slice_moment += total * moment(rows, curvatures if len(curvatures) > 1 else None)
        self._slice_curvature += total
        if self._ridge:
            self._slice_squares += column_sums(rows * rows)

    def finish(self, fraction: float, rate: float, scale_shares: Sequence[float]) -> list[Array]:
        if self._mean_moment is not None and not self._mean_moment.any():
            self._mean_moment = self._mean_squares = None  # The slice mode starts as zeros.
        self._mean_moment = blend(self._mean_moment, self._slice_moment / self._slice_curvature, rate)
        self._mean_squares = blend(self._mean_squares, self._slice_squares / fraction, rate)
        rest_moments, rest_squares = all_but_each(self._moments), all_but_each(self._squares)
        systems = []
        for mode, other in enumerate(self.others):
            gradient = self._gradient(mode, rest_moments[mode])
            if self._ridge:
                penalty = 2 * self._ridge * self._slice_squares * rest_squares[mode]
                gradient += penalty.astype(np.float32) * other
            # In a layer that lacks a component, the squares underflow float32.
            scale_error = column_sums(gradient * other) / (self._squares[mode] + 1e-30)
            gradient -= ((1 - scale_shares[mode]) * scale_error).astype(np.float32) * other
            hessian = Hessian(
                self._mean_moment * rest_moments[mode],
                self._mean_squares * rest_squares[mode],
                self._ridge,
                self.damping,
            )
            systems.append(System(gradient / -fraction, hessian, self._row_curvatures(mode, fraction, rate)))

        self._systems = systems
        moves = self._solve(systems, fraction)
        for mode, (move, other) in enumerate(zip(moves, self.others, strict=True)):
            # The modes move at once, and their steps multiply, so none may outgrow the rows that it moves.
            sizes = np.diag(systems[mode].hessian.moments)
            growth = np.sqrt(sizes @ column_sums(move * move) / (sizes @ self._squares[mode] + 1e-300))
            moves[mode] = self._trusted(
                move / max(1.0, float(rate * growth / self.largest_growth)), other, rate
            )
        return moves

    def _solve(self, systems: Sequence[System], fraction: float) -> list[Array]:
        return [system.hessian.solve(system.descent, system.curvatures) for system in systems]

    def _trusted(self, move: Array, rows: Array, rate: float) -> Array:
        """Holds each row's step to the size of its columns, since other blocks' slices will meet it too."""
        growth = np.abs(move / (np.abs(rows).max(axis=0) + np.float32(1e-6))).max(axis=1)
        return np.asarray(move / np.maximum(1, rate * growth / self.largest_growth)[:, None])

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        grams = [len(other) * self._moment(mode, other) for mode, other in enumerate(others)]
        is_replaced = self._systems and not self.mean_cells
        hessians = all_but_each([grams[0] if is_replaced else len(rows) * moment(rows, None), *grams])
        # A step that the damping decided must be weighed by it too.
        found = [hessian + self.damping * np.diag(np.diag(hessian)) for hessian in hessians]
        # Tilts undo any bias by themselves, and add up to zero only if all rows are weighed alike.
        for mode, (_, hessian, curvatures) in enumerate(() if self.mean_cells else self._systems):
            mean = curvatures.mean(keepdims=True)
            found[1 + mode] = hessian.times(np.eye(rows.shape[1]), mean)
            self.other_weights[mode] = (curvatures / (mean + 1e-30))[:, None] if curvatures[1:].size else None
        return found

    def adapt(self, worse: bool, caution: float) -> None:
        least = self.least_damping / caution**6
        self.damping = min(max(self.damping * (10 if worse else 1 / 2), least), LARGEST_DAMPING)

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        raise NotImplementedError

    def _guide(self, rows: Array) -> Array:
        return np.asarray(np.square(rows))

    def _terms_for_others(self, chunk: Chunk, rows: Array) -> list[Term]:
        return self._terms(chunk, rows)

    def _slice_gradient(self, terms: Sequence[Term], rows: Array) -> Array:
        gradient = terms[0].cells.sum_into_slices(terms[0].slope, self.others)
        for term in terms[1:]:
            gradient += term.cells.sum_into_slices(term.slope, self.others)
        if self._ridge:
            gradient += self._slice_hessian.penalty * rows
        return gradient

    def _slice_curvatures(self, chunk: Chunk, terms: Sequence[Term]) -> Array:
        """Each slice's total curvature, or one number if they are all alike."""
        return np.asarray(np.maximum(sum(term.cells.per_slice(term.curvature) for term in terms), 1e-20))

    def _add_curvatures(self, terms: Sequence[Term]) -> None:
        for term in terms:
            for mode, curvatures in enumerate(self._curvatures):
                curvatures += np.bincount(term.cells.indices[:, mode], term.curvature, len(curvatures))

    def _gradient(self, mode: int, rest_moments: Array) -> Array:
        return self._gradients[mode]

    def _row_curvatures(self, mode: int, fraction: float, rate: float) -> Array:
        """Over the whole block, as far as the mini-batches so far tell."""
        curvatures = np.maximum(self._curvatures[mode], 0) / fraction
        mean = self._mean_curvatures[mode] = blend(self._mean_curvatures[mode], curvatures, rate)
        return np.asarray(mean + self.least_curvature * mean.mean())

    def _moment(self, mode: int, rows: Array) -> Array:
        return moment(rows, self._row_weights(mode))

    def _row_weights(self, mode: int) -> Array | None:
        """How much each row counts in its mode's moments."""
        return self._mean_curvatures[mode]
