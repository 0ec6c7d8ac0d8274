"""Local steps for the losses whose factors take either sign.

A row's step is its gradient divided by an estimate of its Hessian: the row's total curvature, times the
elementwise product of the other modes' second moments. For the Gaussian loss that is exact, the zeros'
gradient comes from the same matrices, and a full step is one of alternating least squares.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.general.absent import Sampler
from elastic_cp.model.general.cells import Cells
from elastic_cp.model.general.steps import NO_VALUE, Chunk, Steps, all_but_each, blend, column_sums
from elastic_cp.model.losses import FreeLoss
from elastic_cp.model.zeros import row_chances

LEAST_EIGENVALUE = 1e-5
"""Of the largest. It keeps alike components from taking huge steps that cancel each other."""
LINK_DRAWS_PER_ENTRY = 2.0
LINK_SAMPLED_STEP = 0.3
LINK_LARGEST_CHANGE = 2.0
"""Of the model at any cell in one step, under a logarithmic link, whose curvature changes as fast."""


class Term(NamedTuple):
    """Part of a chunk's loss: its derivatives with respect to the model at some cells."""

    cells: Cells
    slope: Array
    curvature: Array


class Hessian:
    """Solves with `curvature * moments + 2 * ridge * diag(squares)`, where the curvature varies by row."""

    def __init__(self, moments: Array, squares: Array, ridge: float) -> None:
        self.moments = moments
        self._ridge = ridge
        self._penalty = (2 * ridge * squares).astype(np.float32)
        lengths = np.sqrt(squares if ridge else np.diag(moments))
        lengths = np.maximum(lengths, 1e-6 * lengths.max() + 1e-18)
        values, vectors = np.linalg.eigh(moments / np.outer(lengths, lengths))
        self._values = (np.maximum(values, 0) + LEAST_EIGENVALUE * values[-1]).astype(np.float32)
        self._vectors = (vectors / lengths[:, None]).astype(np.float32)

    def solve(self, gradient: Array, curvature: Array) -> Array:
        along = gradient @ self._vectors
        along /= curvature[:, None] * self._values + np.float32(2 * self._ridge + 1e-30)
        return np.asarray(along @ self._vectors.T)

    def ridge_gradient(self, rows: Array) -> Array:
        return np.asarray(self._penalty * rows)


class NewtonSteps(Steps):
    refits = 1

    def __init__(
        self,
        loss: FreeLoss,
        ridge: float,
        block: Block,
        blocks: int,
        random: np.random.Generator,
        margins: Sequence[Array],
    ) -> None:
        """`margins` are those of the modes other than the slice mode."""
        super().__init__(block, blocks, random)
        self._loss = loss
        self._ridge = ridge
        self._linked = loss.near_zero is None
        self._quadratic = loss.near_zero is not None and math.isinf(loss.near_zero.reach)
        self._closed_form = self._quadratic or not (self._linked or self.listed)
        """Whether the sum of squares over all cells is taken from the moments, with its even curvature."""
        self.pace = 0.5 if self._linked else 0.7
        self._sizes = [float(len(margin)) for margin in margins]
        self._chances = [row_chances(margin)[:, None].astype(np.float32) for margin in margins]
        self._mean_curvatures: list[Array | None] = [None] * len(margins)
        self._mean_moment: Array | None = None
        self._mean_squares: Array | None = None

    def begin(self, others: Sequence[Array]) -> None:
        super().begin(others)
        self._moments = [self._moment(mode, other) for mode, other in enumerate(others)]
        self._squares = [column_sums(other * other) for other in others]
        self._slice_hessian = Hessian(
            np.prod(self._moments, axis=0), np.prod(self._squares, axis=0), self._ridge
        )
        rank = others[0].shape[1]
        self._gradients = [np.zeros_like(other) for other in others]
        self._curvatures = [np.zeros(len(other), np.float32) for other in others]
        self._slice_moment, self._slice_squares = np.zeros((rank, rank)), np.zeros(rank)
        self._slice_curvature = 0.0

    def refit(self, chunk: Chunk, rows: Array, step: float) -> Array:
        hessian = self._slice_hessian
        terms = self._terms(chunk, rows)
        curvature = self._per_slice(terms)
        gradient = sum(term.cells.sum_into_slices(term.slope, self.others) for term in terms)
        if self._closed_form:
            gradient += rows @ (curvature[0] * hessian.moments).astype(np.float32)
        if self._ridge:
            gradient += hessian.ridge_gradient(rows)
        move = hessian.solve(np.asarray(gradient), curvature)
        if not self._closed_form:
            move *= self._line_search(terms, np.einsum("ij,ij->i", gradient, move), move)[:, None]
            if not self.listed:
                move *= LINK_SAMPLED_STEP * step
        return np.asarray(rows - move)

    def add(self, chunk: Chunk, rows: Array) -> None:
        terms = self._terms(chunk, rows)
        for term in terms:
            parts = term.cells.sum_into_others(term.slope, rows, self.others)
            for mode, part in enumerate(parts):
                self._gradients[mode] += part
                if not self._closed_form:
                    self._curvatures[mode] += np.bincount(
                        term.cells.indices[:, mode], term.curvature, len(part)
                    )
        curvature = np.broadcast_to(self._per_slice(terms), len(rows))
        total = float(curvature.sum(dtype=np.float64))
        self._slice_moment += total * _weighted_moment(rows, None if self._closed_form else curvature)
        self._slice_curvature += total
        if self._ridge:
            self._slice_squares += column_sums(rows * rows)

    def finish(self, fraction: float, rate: float, scale_shares: Sequence[float]) -> list[Array]:
        total = self._slice_curvature + 1e-300
        moment = self._slice_moment / total
        self._mean_moment = blend(self._mean_moment, moment, rate)
        self._mean_squares = blend(self._mean_squares, self._slice_squares / fraction, rate)
        rest_moments, rest_squares = all_but_each(self._moments), all_but_each(self._squares)

        steps = []
        for mode, (other, gradient) in enumerate(zip(self.others, self._gradients, strict=True)):
            if self._closed_form:
                curvature = np.array([total / len(other)], np.float32)
                gradient += other @ (curvature * moment * rest_moments[mode]).astype(np.float32)
            else:
                curvature = np.maximum(self._curvatures[mode], 0)
            if self._ridge:
                gradient += (2 * self._ridge * self._slice_squares * rest_squares[mode]).astype(
                    np.float32
                ) * other
            scale_error = column_sums(gradient * other) / (self._squares[mode] + 1e-300)
            gradient -= ((1 - scale_shares[mode]) * scale_error).astype(np.float32) * other

            mean = self._mean_curvatures[mode] = blend(
                self._mean_curvatures[mode], curvature / fraction, rate
            )
            hessian = Hessian(
                self._mean_moment * rest_moments[mode], self._mean_squares * rest_squares[mode], self._ridge
            )
            move = hessian.solve(gradient / np.float32(-fraction), mean + 1e-3 * mean.mean())
            if self._linked:
                change = np.sqrt(np.abs(np.einsum("ij,ij->i", move @ hessian.moments, move)))
                move /= np.maximum(1, 4 * rate * change / LINK_LARGEST_CHANGE)[:, None]
            steps.append(move)
        return steps

    def curvatures(self, rows: Array, others: Sequence[Array]) -> list[Array]:
        moments = [len(rows) * _weighted_moment(rows, None)]
        moments += [len(other) * self._moment(mode, other) for mode, other in enumerate(others)]
        return all_but_each(moments)

    def _moment(self, mode: int, rows: Array) -> Array:
        weights = None if self._closed_form else self._mean_curvatures[mode]
        if weights is None and self._linked:
            weights = self._chances[mode][:, 0]
        return _weighted_moment(rows, weights)

    def _per_slice(self, terms: Sequence[Term]) -> Array:
        """Each slice's total curvature, or one number if they are all alike."""
        if self._closed_form:
            return np.array([2 * math.prod(self._sizes)], np.float32)
        return np.maximum(sum(term.cells.per_slice(term.curvature) for term in terms), 1e-20)

    def _guide(self, rows: Array) -> Array:
        return np.square(rows)

    def _terms(self, chunk: Chunk, rows: Array) -> list[Term]:
        loss, nonzeros = self._loss, chunk.nonzeros
        if self._quadratic:
            return [Term(nonzeros, -2 * chunk.x, NO_VALUE)]
        m = nonzeros.predict(rows, self.others)
        slope, curvature = loss.derivative(chunk.x, m), loss.curvature(chunk.x, m)
        if self.dense:
            return [Term(nonzeros, slope, curvature)]
        entries = Term(
            nonzeros, slope - loss.derivative(NO_VALUE, m), curvature - loss.curvature(NO_VALUE, m)
        )

        if self._linked and not self.listed:
            # An exponential of a CP model is no CP model, so the margins guide these draws.
            self._sampler = self._sampler or Sampler(self._chances, self._random)
            counts = LINK_DRAWS_PER_ENTRY * (np.diff(nonzeros.starts) + self._mean_entries) / 2 + 8
            cells, stands_for = self._sampler.draw(np.ones((len(rows), 1), np.float32), counts)
        else:
            cells, stands_for = self._all_cells(chunk, rows, 1 / 4)
        m = cells.predict(rows, self.others)
        slope, curvature = loss.derivative(NO_VALUE, m), stands_for * loss.curvature(NO_VALUE, m)
        if self._closed_form:
            slope -= 2 * m
        elif not self.listed:
            # At the optimum the curvature of a row is about its count, which is known without sampling.
            entries, curvature = entries._replace(curvature=chunk.x / 2), curvature / 2
        return [entries, Term(cells, stands_for * slope, curvature)]

    def _line_search(self, terms: Sequence[Term], descent: Array, move: Array) -> Array:
        """The part of each slice's move that its true curvature along the move allows."""
        bend, largest = np.full_like(descent, 1e-30), np.zeros_like(descent)
        for term in terms:
            change = term.cells.predict(move, self.others)
            bend += term.cells.per_slice(term.curvature * change * change)
            if self._linked:
                largest = np.maximum(largest, term.cells.per_slice(np.abs(change), np.maximum))
        return np.asarray(
            1 / np.maximum(np.maximum(bend / (descent + 1e-30), largest / LINK_LARGEST_CHANGE), 1)
        )


def _weighted_moment(rows: Array, weights: Array | None) -> Array:
    """The mean of each row's outer product with itself."""
    if weights is not None:
        rows = rows * np.sqrt(weights / (weights.mean() + 1e-30))[:, None].astype(np.float32)
    return np.asarray((rows.T @ rows).astype(np.float64) / max(len(rows), 1))
