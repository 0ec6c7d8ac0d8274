"""Multiplicative steps for the negative binomial loss, where counts are far above its number of failures.

An absent cell then costs the logarithm of its model. So every cell that the model reaches adds about as much
to the rise, however small its share of the model, and Poisson's closed form tells nothing of it. And a fall
grows with the square of how far the model is below a value.
"""

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.cells import MOST_RANK
from elastic_cp.model.solvers.multiplicative import LEAST_RISE, MultiplicativeSteps
from elastic_cp.model.solvers.steps import Steps

LARGE_ODDS = 30.0
"""Of the mean nonzero."""
POWERS = (0.05, 0.5)
"""Of the model, which equal parts of the draws follow: for a model that reaches most cells, or few."""
DRAWS_PER_ENTRY = 12.0
"""A step divides by the sampled rise, so its noise is a bias. With 3, sparse counts end 1.5% lower."""


class LargeOddsSteps(MultiplicativeSteps):
    momentum = Steps.momentum
    near_closed_form = False
    draws_per_entry = DRAWS_PER_ENTRY
    overshoots = True

    def _guides(self) -> list[Array]:
        return [np.hstack([rows**power for power in _powers(rows)]) for rows in self.others]

    def _slice_guide(self, rows: Array, mass: Array) -> Array:
        powers = _powers(rows)
        parts = [rows**power * each for power, each in zip(powers, np.split(mass, len(powers)), strict=True)]
        return np.hstack([part / (part.sum(axis=1, keepdims=True) + np.float32(1e-30)) for part in parts])

    def _steadied(self, fall: Array, rise: Array, rows: Array, product: Array) -> tuple[Array, Array]:
        lift = np.maximum(LEAST_RISE * fall - rise, 0)
        return fall + lift, rise + lift


def _powers(rows: Array) -> tuple[float, ...]:
    return POWERS[: MOST_RANK // rows.shape[1]]
