"""Solves the linear systems of Newton steps, for many rows at once."""

from collections.abc import Callable

import numpy as np

from elastic_cp.model.block import Array

LASSO_SWEEPS, POWER_STEPS = 2, 6


class Hessian:
    """Solves with `curvature * moments + 2 * ridge * diag(squares)`, where the curvature varies by row.

    `damping`, a part of the largest eigenvalue, keeps alike components from huge steps that cancel.
    """

    def __init__(self, moments: Array, squares: Array, ridge: float, damping: float) -> None:
        self.moments = moments
        self.penalty = (2 * ridge * squares).astype(np.float32)
        self._ridge = ridge
        lengths = np.sqrt(squares if ridge else np.diag(moments))
        lengths = np.maximum(lengths, 1e-9 * lengths.max() + 1e-18)
        scaled = moments / np.outer(lengths, lengths)
        least = damping * _largest_eigenvalue(scaled)
        scaled[np.diag_indices_from(scaled)] += least
        self._damped = (moments + np.diag(least * lengths**2)).astype(np.float32)
        if ridge:
            values, vectors = np.linalg.eigh(scaled)
            self._values = np.maximum(values, least).astype(np.float32)
            self._vectors = (vectors / lengths[:, None]).astype(np.float32)
        else:
            self._inverse = np.linalg.inv(scaled if least else np.eye(len(scaled))).astype(np.float32)
            self._scales = (1 / lengths).astype(np.float32)

    def times(self, move: Array, curvature: Array) -> Array:
        return np.asarray(curvature[:, None] * (move @ self._damped) + self.penalty * move)

    def solve(self, gradient: Array, curvature: Array) -> Array:
        """`curvature` has a number for each row, or one for all."""
        if not self._ridge:
            move = (gradient * self._scales) @ self._inverse
            move *= self._scales
            move /= curvature[:, None] + np.float32(1e-30)
            return np.asarray(move)
        along = gradient @ self._vectors
        along /= curvature[:, None] * self._values + np.float32(2 * self._ridge + 1e-30)
        return np.asarray(along @ self._vectors.T)

    def move_with_kinks(self, rows: Array, gradient: Array, curvature: Array, kinks: Array) -> Array:
        """The best move where each entry's magnitude also costs `kinks`: a lasso, by coordinate descent.

        The `gradient` includes that cost's slope, which is 0 at a kink.
        """
        smooth, kinks = -self.solve(gradient, curvature), np.maximum(kinks, 0)
        gradient = gradient - kinks * np.sign(rows)
        costs = smooth * (gradient + self.times(smooth, curvature) / 2)
        costs += kinks * (np.abs(rows + smooth) - np.abs(rows))
        move = smooth * (costs.sum(axis=1, keepdims=True) < 0)
        bends = curvature[:, None] * np.diag(self._damped) + self.penalty + np.float32(1e-30)
        for r in [*range(rows.shape[1])] * LASSO_SWEEPS:
            slope = gradient[:, r] + curvature * (move @ self._damped[r]) + self.penalty[r] * move[:, r]
            pull = bends[:, r] * (rows[:, r] + move[:, r]) - slope
            move[:, r] = (pull - pull.clip(-kinks[:, r], kinks[:, r])) / bends[:, r] - rows[:, r]
        return np.asarray(move)


def _largest_eigenvalue(matrix: Array) -> float:
    """Roughly, by the power method from the longest column."""
    vector, size = matrix[np.einsum("ij,ij->i", matrix, matrix).argmax()], 0.0
    for _ in range(POWER_STEPS):
        size = float(np.sqrt(vector @ vector))
        vector = matrix @ (vector / (size + 1e-300))
    return size


def conjugate_gradients(
    times_matrix: Callable[[Array], Array],
    precondition: Callable[[Array], Array],
    target: Array,
    iterations: int,
    dots: Callable[[Array, Array], Array],
) -> Array:
    """Solves a system for each row, or one for all rows, according to what `dots` sums over."""
    solution, direction, rest = np.zeros_like(target), np.zeros_like(target), target
    last_size: Array | float = 1.0
    for _ in range(iterations):
        preconditioned = precondition(rest)
        size = dots(rest, preconditioned)
        direction = preconditioned + (size / (last_size + 1e-30))[:, None] * direction
        image = times_matrix(direction)
        length = (size / (dots(direction, image) + 1e-30))[:, None]
        solution += length * direction
        rest, last_size = rest - length * image, size
    return solution
