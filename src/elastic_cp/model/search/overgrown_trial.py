"""A trial for the signed losses: fit twice the rank by alternating least squares, and prune it back.

Least squares leads a random component to a strong pattern in what the others leave unexplained. Pruning
(`removal_costs.py`) then keeps the strongest patterns, and frees the components that only share one.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.losses import Huber, loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.search import removal_costs
from elastic_cp.model.search.samples import Sample
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.cells import MOST_RANK, Cells, aligned, on_threads
from elastic_cp.model.solvers.chunks import other_sizes
from elastic_cp.model.solvers.linear import Hessian
from elastic_cp.model.solvers.steps import NO_VALUE
from elastic_cp.model.solvers.thresholds import NEAR
from elastic_cp.model.solvers.units import ridge_in_units, scaled, unit_of

LEAST_FRESH = 8
"""Components. At the highest ranks, old ones make room for so many."""
GROWN_SWEEPS, PRUNED_SWEEPS = 5, 2
LEAST_COVERED, MOST_NARROWINGS = 0.75, 40
"""The share of a component's magnitudes that is brought onto nonzeros, and the sweeps that this may take."""


class OvergrowingSearcher:
    def __init__(self, problem: Problem, training: Sample, validation: Sample, margins: list[Array]) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        self._training, self._validation = _Sample(problem, training), _Sample(problem, validation)
        self._rank, self._threads = problem.settings.rank, problem.threads
        self._sizes = [np.sqrt(margin / margin.sum()).astype(np.float32)[:, None] for margin in margins]

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """The gain over the null model on the common sample, and the rows, as a result would hold them."""
        with on_threads(self._threads):
            return self._run(trial, parent, stopped)

    def _run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        sample, random = self._training, np.random.default_rng(trial.seed)
        shared = [np.nan_to_num(rows) for rows in parent] if parent else self._fresh(0, random)
        width = min(self._rank + max(self._rank, LEAST_FRESH), MOST_RANK)
        # Random starts often miss the same weak pattern, so a first trial also looks at what it has left.
        for _ in range((1 if parent else 2) if trial.heat else 0):
            if shared[0].shape[1] > width - LEAST_FRESH:
                shared = self._validation.pruned(shared, width - LEAST_FRESH)
            fresh = self._fresh(width - shared[0].shape[1], random)
            if shared[0].any():
                sample.seed_from_misfits(fresh, shared, random)
            shared = sample.swept(
                list(map(np.hstack, zip(shared, fresh, strict=True))), GROWN_SWEEPS, stopped
            )
            shared = sample.swept(self._validation.pruned(shared, self._rank), PRUNED_SWEEPS, stopped)
        if trial.heat:
            shared = sample.narrowed(shared)
        return self._validation.gain(shared), shared

    def _fresh(self, count: int, random: np.random.Generator) -> list[Array]:
        return [size * random.standard_normal((len(size), count), np.float32) for size in self._sizes]


class _Sample:
    """Each value is the signed root of what it costs the null model, which tames Huber's outliers."""

    def __init__(self, problem: Problem, sample: Sample) -> None:
        block = sample.block
        loss, roots = loss_of(problem).in_units(unit_of(problem)), scaled(block.values, 1 / unit_of(problem))
        self._sizes, self._ridge, self._is_far = (
            other_sizes(block),
            ridge_in_units(problem),
            np.zeros(0, bool),
        )
        if isinstance(loss, Huber):
            self._is_far = np.abs(roots) >= NEAR * loss.parameter
            roots = np.copysign(np.sqrt(loss.value(roots, NO_VALUE)), roots)
        self._by_mode = [(Cells.of_slices(block, 0, len(block.starts) - 1), sample.weighed(roots).values)]

    def swept(self, shared: list[Array], sweeps: int, stopped: Callable[[], bool]) -> list[Array]:
        factors = [shared[0], *map(aligned, shared)]
        grams = [rows.T @ rows for rows in factors]
        for _ in range(sweeps):
            for mode in range(0 if stopped() else len(factors)):
                rows, _ = self._solved(mode, *(each[:mode] + each[mode + 1 :] for each in (factors, grams)))
                factors[mode], grams[mode] = aligned(rows), rows.T @ rows
                scales = 1 / (np.sqrt(np.diag(grams[mode])) + np.float32(1e-18))
                factors[mode] *= scales
                grams[mode] *= np.outer(scales, scales)
        return factors[1:]

    def pruned(self, shared: list[Array], rank: int) -> list[Array]:
        grams = [(rows.T @ rows).astype(np.float64) for rows in (self._solved(0, shared)[0], *shared)]
        pairs = zip(shared, removal_costs.mixtures_down_to(grams, rank)[1:], strict=True)
        return [rows @ mixture.astype(np.float32) for rows, mixture in pairs]

    def narrowed(self, shared: list[Array]) -> list[Array]:
        """Replaces the components that lie on values far above Huber's threshold, and mostly on zeros.

        Such a component loses more at the zeros than it gains, however small it is, so training would end it.
        Multiplying each entry by the share of its cells that are nonzero raises that share (Baum and Eagon).
        """
        if not self._is_far.any():
            return shared
        factors, were_thin = [self._solved(0, shared)[0], *shared], np.zeros(shared[0].shape[1], bool)
        for mode in [*range(len(factors))] * MOST_NARROWINGS:
            sizes = [np.abs(rows) / (np.abs(rows).sum(axis=0) + np.float32(1e-30)) for rows in factors]
            own, (cells, x) = sizes.pop(mode), self._cells_by(mode)
            shares = cells.sum_into_slices(np.ones_like(x), sizes)
            covered = (own * shares).sum(axis=0)
            if mode == 0:
                is_far = (own * cells.sum_into_slices(self._is_far, sizes)).sum(axis=0) > covered / 2
            if not (is_thin := is_far & (covered < LEAST_COVERED)).any():
                break
            factors[mode] = factors[mode] * np.where(is_thin, shares / (covered + np.float32(1e-30)), 1)
            were_thin |= is_thin
        shared = [rows / (np.linalg.norm(rows, axis=0) + np.float32(1e-20)) for rows in factors[1:]]
        return self._or_fibres(shared, np.flatnonzero(were_thin)) if were_thin.any() else shared

    def _or_fibres(self, shared: list[Array], columns: Array) -> list[Array]:
        """Each of these columns yields to a fibre, one label of each shared mode, that gains more."""
        (cells, x), gains = self._by_mode[0], self._gains_under_magnitudes(shared)[columns]
        fibres, places = np.unique(cells.indices, axis=0, return_inverse=True)
        left = np.bincount(places, np.square(x))
        for gain, column in sorted(zip(gains, columns, strict=True), reverse=True):
            if left.max() > gain:
                for rows, label in zip(shared, fibres[left.argmax()], strict=True):
                    rows[:, column] = np.arange(len(rows)) == label
            taken = np.abs(math.prod(rows[at, column] for rows, at in zip(shared, fibres.T, strict=True)))
            left *= 1 - taken / (taken.max() + 1e-30)
        return shared

    def _gains_under_magnitudes(self, shared: list[Array]) -> Array:
        """Of each component alone, if every residual costs its magnitude. Rows are fitted to the nonzeros."""
        (cells, roots), gains = self._by_mode[0], []
        x, ones = roots * np.abs(roots), np.ones((len(cells.starts) - 1, 1), np.float32)
        for columns in zip(*(rows.T[:, :, None] for rows in shared), strict=True):
            m = cells.predict(ones, columns)
            rows = cells.per_slice(x * m) / (cells.per_slice(m * m) + np.float32(1e-30))
            gained = cells.per_slice(np.abs(x) - np.abs(x - m * np.repeat(rows, np.diff(cells.starts))))
            at_zeros = math.prod(np.abs(each).sum() for each in columns) - cells.per_slice(np.abs(m))
            gains.append(np.maximum(gained - np.abs(rows) * at_zeros, 0).sum())
        return np.array(gains)

    def seed_from_misfits(self, fresh: list[Array], shared: list[Array], random: np.random.Generator) -> None:
        """Turns half of the fresh components to the largest cells of slices, drawn by what they have left."""
        (cells, x), (rows, target) = self._by_mode[0], self._solved(0, shared)
        squares = cells.per_slice(np.square(x, dtype=np.float64))
        left = np.maximum(squares - row_dots(rows, target), 0)
        # Every slice has some noise left. One of a missed pattern has all of its squares.
        chances = left * (left / (squares + 1e-300)) ** 2
        if not chances.sum() > 0:
            return
        residuals = np.abs(x - cells.predict(rows, shared))
        drawn = random.choice(len(chances), fresh[0].shape[1] // 2, p=chances / chances.sum())
        for column, each in enumerate(drawn):
            entry = cells.starts[each] + residuals[cells.starts[each] : cells.starts[each + 1]].argmax()
            for new, index in zip(fresh, cells.indices[entry], strict=True):
                new[:, column] *= 0.1
                new[index, column] = 1

    def gain(self, shared: list[Array]) -> float:
        rows, target = self._solved(0, shared)
        return float(np.sum(rows * target, dtype=np.float64))

    def _solved(self, mode: int, others: list[Array], grams: Sequence[Array] = ()) -> tuple[Array, Array]:
        """A mode's best rows, and the right side of their equations. The slice mode is mode 0."""
        cells, x = self._cells_by(mode)
        target = cells.sum_into_slices(x, others)
        gram = np.prod(grams or [rows.T @ rows for rows in others], axis=0, dtype=np.float64)
        hessian = Hessian(gram, np.diag(gram), self._ridge / 2, removal_costs.DAMPING)
        return hessian.solve(target, np.ones(1, np.float32)), target

    def _cells_by(self, mode: int) -> tuple[Cells, Array]:
        """The nonzeros with that mode's rows as their slices, since sums into slices are the fastest."""
        cells, x = self._by_mode[0]
        for other in range(len(self._by_mode) - 1, mode):
            self._by_mode.append(cells.sorted_by(other, self._sizes[other], x))
        return self._by_mode[mode]
