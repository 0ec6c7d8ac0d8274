"""What a job's prior asks of one sample's row, while all else that was fitted is held still.

The prior lies on the slices of the job's slice mode. Those are either the samples, or cut across them all.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.prior import Prior


class OwnPrior:
    """Where the samples were the slices. It takes no notice of their `totals`."""

    def __init__(self, prior: Prior, others: Sequence[Array]) -> None:
        prior.begin(others)
        self._prior = prior

    def costs(self, rows: Array, totals: Array) -> Array:
        return self._prior.costs(rows)

    def derivatives(self, rows: Array, totals: Array) -> tuple[Array, Array]:
        """Each row's gradient and Hessian."""
        gradients, holds = self._prior.slice_gradient(rows)
        return gradients, self._prior.times_hessian(np.eye(rows.shape[1]), holds[:, None])


class CrossPrior:
    """Where they were not. A sample pays for its distance from each slice's mean, by its own total."""

    def __init__(self, prior: Prior, others: Sequence[Array], slices: Array, empty: float) -> None:
        """The samples are the first of the `others`. One without counts is taken to hold `empty`."""
        prior.begin(others)
        self._prior, self._pull, self._empty = prior, prior.pulls(slices)[0], empty

    def costs(self, rows: Array, totals: Array) -> Array:
        chances, logs = self._prior.weights_of(0, totals, self._empty)
        return np.asarray(chances * row_dots(self._pull.slopes(rows / 2, logs), rows))

    def derivatives(self, rows: Array, totals: Array) -> tuple[Array, Array]:
        chances, logs = self._prior.weights_of(0, totals, self._empty)
        return chances[:, None] * self._pull.slopes(rows, logs), chances[:, None, None] * self._pull.hessian
