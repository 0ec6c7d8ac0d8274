"""The prior under which a log link has an optimum.

The loss alone rewards a model for going to minus infinity at absent cells, which a slice of few entries can
do without end. So each slice pays for the variance, over its cells, of the model's distance from the null
model. That is a prior on its row, centred on the margins, like Zellner's g-prior but with Student's tails.
It leaves the slice's level free, and it has a closed form. See journal/log-link-prior.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.solvers.arithmetic import all_but_each, column_sums, row_chances, row_dots
from elastic_cp.model.solvers.steps import LISTED_CELLS_PER_ENTRY
from elastic_cp.model.solvers.units import values_unit

COUNTS_PER_PARAMETER = 0.2
"""The prior holds the model as firmly as so many counts would."""
SHARP = 3.5
"""The variance at which it holds a slice half as firmly. So sharp patterns cost little."""
MOST_EVENTS = 2.0
"""A count is the mean nonzero, up to so many of the least. Or a hub would flatten the other labels."""
JUDGED_VALUES = 1 << 16
"""The leading ones. If a quarter of them are below 1, an event counts for as much less."""
LEAST_MARGIN = 0.01
"""Of the mean one, so that each has a logarithm."""


class Pull(NamedTuple):
    """The prior's gradient for a row of another mode than the slices', for each unit of that row's chance."""

    hessian: Array
    by_log: Array
    constant: Array

    def slopes(self, rows: Array, logs: Array) -> Array:
        return np.asarray(rows @ self.hessian - np.outer(logs, self.by_log) - self.constant)


class Prior:
    """One block's term, in the steps' unit. Of a shared slice, it takes its own cells' variance."""

    def __init__(self, problem: Problem, margins: Sequence[Array], values: Array | None = None) -> None:
        """`margins` and `values` are the block's. The first are for the modes other than the slice mode."""
        shape, totals, settings = problem.shape, problem.totals, problem.settings
        least = small = 1.0
        if values is not None and len(values):
            least, small = float(values.min()), min(float(np.quantile(values[:JUDGED_VALUES], 1 / 4)), 1.0)
        count = min(totals.absolute / totals.nnz, MOST_EVENTS * max(least, small))
        if math.prod(shape) <= LISTED_CELLS_PER_ENTRY * totals.nnz:
            count = min(count, small)  # A sparse tensor's nonzero is about one event, whatever its unit.
        if loss_of(problem).binary:
            count = 1.0  # Given zeros are entries too, and would lower the mean.
        parameters = min(settings.rank * sum(shape), math.prod(shape)) / shape[problem.slice_mode]
        part = math.prod(float(margin.sum()) / totals.absolute for margin in margins)
        self.weight = 0.0 if settings.ridge else COUNTS_PER_PARAMETER * parameters * part
        """For each slice. A ridge is the user's own prior, and takes the place of this one."""
        self.weight *= count / values_unit(problem)
        self.chances = [row_chances(margin) for margin in margins]
        self._margins, logs = margins, [_logs(each, each) for each in margins]
        self._centers = [chances @ each for each, chances in zip(logs, self.chances, strict=True)]
        self._logs = [each - center for each, center in zip(logs, self._centers, strict=True)]
        self._variance = sum(q @ each**2 for each, q in zip(self._logs, self.chances, strict=True))

    def weights_of(self, mode: int, totals: Array, empty: float) -> tuple[Array, Array]:
        """The chances of new labels, and their terms in the null model's logarithm. `empty` stands for 0."""
        margin = self._margins[mode]
        logs = np.where(totals > 0, _logs(margin, totals), math.log(empty))
        return row_chances(margin, totals), logs - self._centers[mode]

    def begin(self, others: Sequence[Array]) -> None:
        """Takes the other modes' rows for what follows."""
        self._modes = list(zip(others, self.chances, self._logs, strict=True))
        self._means = [chances @ rows for rows, chances, _ in self._modes]
        self._moments = [(rows.T * chances) @ rows for rows, chances, _ in self._modes]
        self._with_logs = [(chances * logs) @ rows for rows, chances, logs in self._modes]
        mean = np.prod(self._means, axis=0)
        self._covariance = np.prod(self._moments, axis=0) - np.outer(mean, mean)
        self._with_null = _covariances(self._with_logs, self._means)

    def costs(self, rows: Array) -> Array:
        return np.asarray(self.weight * SHARP / 2 * np.log1p(self._slopes_and_variances(rows)[1] / SHARP))

    def times_hessian(self, moves: Array, holds: Array) -> Array:
        return np.asarray(holds * (moves @ self._covariance.astype(np.float32)))

    def slice_gradient(self, rows: Array) -> tuple[Array, Array]:
        """And, as a column, the weight of the normal prior that touches this one at each row."""
        slopes, variances = self._slopes_and_variances(rows)
        holds = np.asarray(self.weight / (1 + variances / SHARP), np.float32)[:, None]
        return np.asarray(holds * slopes, np.float32), holds

    def whitened(self, rows: Array) -> Array:
        """Points that lie as far apart as the slices' patterns do, whatever their levels."""
        values, vectors = np.linalg.eigh(self._covariance)
        return np.asarray(rows @ (vectors * np.sqrt(np.maximum(values, 0))).astype(np.float32))

    def _slopes_and_variances(self, rows: Array) -> tuple[Array, Array]:
        with_null = self._with_null.astype(rows.dtype)
        slopes = rows @ self._covariance.astype(rows.dtype) - with_null
        return slopes, np.maximum(row_dots(slopes, rows) - rows @ with_null + self._variance, 0)

    def other_gradients(self, rows: Array) -> list[Array]:
        return [
            (chances[:, None] * pull.slopes(other, logs)).astype(np.float32)
            for (other, chances, logs), pull in zip(self._modes, self.pulls(rows), strict=True)
        ]

    def pulls(self, rows: Array) -> list[Pull]:
        """Of the slices with these rows, on each other mode."""
        held = self.slice_gradient(rows)[1] * rows
        gram, sums, found = held.T @ rows, column_sums(held), []
        levels = gram @ np.prod(self._means, axis=0)
        rests = zip(all_but_each(self._moments), all_but_each(self._means), strict=True)
        for n, (moments, means) in enumerate(rests):
            with_logs, its_means = (each[:n] + each[n + 1 :] for each in (self._with_logs, self._means))
            constant = levels * means + sums * _covariances(with_logs, its_means)
            found.append(Pull(gram * moments, sums * means, constant))
        return found


def _logs(margin: Array, totals: Array) -> Array:
    return np.asarray(np.log(totals + LEAST_MARGIN * margin.sum() / max(len(margin), 1) + 1e-300))


def _covariances(with_logs: Sequence[Array], means: Sequence[Array]) -> Array:
    """Of each component with the null model, whose logarithm is a sum with a term for each mode."""
    return np.asarray(np.sum(np.multiply(with_logs, all_but_each(means) if means else []), axis=0))
