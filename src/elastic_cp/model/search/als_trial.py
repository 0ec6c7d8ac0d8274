"""A trial where the patterns are ill-conditioned (`solvers/ill_conditioning.py`): non-negative alternating
least squares.

Each value is divided by a power of the margins' product, which makes the squares the loss to second order.
Unlike EM and multiplicative steps, least squares goes as fast however alike the components are.
"""

import math
from collections.abc import Callable

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import NonnegativeLoss, loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.solvers.arithmetic import row_dots
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.training.slice_rows import slice_of_entries, slice_totals

SWEEPS = (20, 200)
"""The least and the most."""
VISITED = 20_000_000
"""Nonzeros, by the sweeps between those."""
SCORING_STEPS = 3
WEAKEST_IN_FLOAT32 = 2e-6
"""Of loss for each count. Below it, the native loop's sums err by as much as the components differ."""
CHUNK = 1 << 14
LARGEST_RIDGE = 1e12
"""Against the curvature at a mean value. More would only shrink the slices' rows further."""


class AlternatingSearcher:
    def __init__(self, problem: Problem, training: Block, common: Block, margins: list[Array]) -> None:
        """The samples are weighed, and in mean values. `margins` are those of all but the slice mode."""
        self._rank, self._entries = problem.settings.rank, len(training.values)
        self._shares = [(margin / margin.sum())[:, None] for margin in margins]
        self._training = _Squares(problem, training, self._shares)
        self._common = _Squares(problem, common, self._shares)
        self._null = self._common.loss(self._shares)
        contrast = self._common.contrast + 1e-14
        self._is_wide = contrast < WEAKEST_IN_FLOAT32
        self._spread = contrast ** (1 / 4)
        """Of a random start around the margins: about the patterns' own. With more, some components die."""

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """As `Searcher.run`. A lineage goes on from where it was, and a warm start's rivals begin anew."""
        random = np.random.default_rng(trial.seed)
        if parent is None or (trial.heat and trial.parent is None):
            parent = [
                each * random.lognormal(0, self._spread, (len(each), self._rank)) for each in self._shares
            ]
        pairs = zip(parent, self._shares, strict=True)
        shared = [np.where(np.isnan(rows), share, rows + 1e-9 * share) for rows, share in pairs]
        factors = self._swept(self._training.start(shared), stopped)
        shared = [rows * root for rows, root in zip(factors[1:], self._training.roots[1:], strict=True)]
        shared = [(rows / rows.sum(axis=0)).astype(np.float32) for rows in shared]
        return self._null - self._common.loss(shared), shared

    def _swept(self, factors: list[Array], stopped: Callable[[], bool]) -> list[Array]:
        """With Nesterov's momentum, which begins anew when a sweep turns against it."""
        ahead, steps = factors, 0
        for _ in range(int(np.clip(VISITED // self._entries, *SWEEPS))):
            if stopped():
                break
            before, factors = factors, self._sweep(list(ahead))
            moves = list(zip(before, ahead, factors, strict=True))
            onward = sum(np.vdot(new - start, new - old) for old, start, new in moves[1:])
            steps = steps + 1 if onward > 0 else 0
            part = max(steps - 2, 0) / (steps + 1)
            ahead = [np.maximum(new + part * (new - old), new / 2) for old, _, new in moves]
        return factors

    def _sweep(self, factors: list[Array]) -> list[Array]:
        for mode in range(len(factors)):
            factors[mode] = self._training.solved(mode, factors, self._is_wide)
            if mode:
                lengths = np.linalg.norm(factors[mode], axis=0)
                factors[mode], factors[0] = factors[mode] / lengths, factors[0] * lengths
        return factors


class _Squares:
    """A sample's loss as a sum of squares. Each mode's rows are divided by its `roots`, the slices' first."""

    def __init__(self, problem: Problem, sample: Block, shares: list[Array]) -> None:
        loss, unit = loss_of(problem), problem.totals.absolute / problem.totals.nnz
        assert isinstance(loss, NonnegativeLoss)
        self._by_sums = loss.by_counts
        """Whether the ridge takes the shared columns to have sums of 1, and not lengths."""
        self._ridge = 2 * min(
            problem.settings.ridge / ill_conditioning.curvature_of(loss, unit), LARGEST_RIDGE
        )
        self._totals, power = slice_totals(sample)[:, None], ill_conditioning.power_of(loss, unit)
        self._margins = [self._totals, *shares]
        self.roots = [each ** (power / 2) + 1e-30 for each in self._margins]
        self._sample, columns = sample, [slice_of_entries(sample), *sample.indices.T]
        self._x = sample.values / math.prod(root[at, 0] for root, at in zip(self.roots, columns, strict=True))
        self._by_mode = {0: (Cells.of_slices(sample, 0, len(self._totals)), self._x)}
        self._squares = float(self._x @ self._x)

    @property
    def contrast(self) -> float:
        """The null model's loss, over the loss's own size."""
        factors = [each / root for each, root in zip(self._margins, self.roots, strict=True)]
        gram, sums = self._system(0, factors, wide=True)
        return max(1 - float(np.sum(sums * sums) / gram[0, 0]) / self._squares, 0) / 2

    def start(self, shared: list[Array]) -> list[Array]:
        rank = shared[0].shape[1]
        factors = np.repeat(self._totals / rank, rank, axis=1), *shared
        return [rows / root for rows, root in zip(factors, self.roots, strict=True)]

    def loss(self, shared: list[Array]) -> float:
        """With the penalty, once the slices' rows are fitted."""
        rows, *_ = factors = self.start(shared)
        (gram, sums), penalties = self._system(0, factors, wide=True), self._penalties(0, factors)
        for _ in range(SCORING_STEPS):
            rows = ill_conditioning.nonnegative(gram, sums, rows, penalties)
        held = rows @ gram + (0 if penalties is None else penalties * rows)
        return (self._squares + float(row_dots(rows, held - 2 * sums).sum())) / 2

    def solved(self, mode: int, factors: list[Array], wide: bool) -> Array:
        rows, root = factors[mode], self.roots[mode]
        (gram, sums), penalties = self._system(mode, factors, wide), self._penalties(mode, factors)
        if penalties is not None and mode and self._by_sums:
            # The square of a column's sum is at most that of its length here, which so serves as curvature.
            sums = sums + penalties * (rows - root * (root.T @ rows))
        return ill_conditioning.nonnegative(gram, sums, rows, penalties)

    def _penalties(self, mode: int, factors: list[Array]) -> Array | None:
        if not self._ridge:
            return None
        plain = [rows * root for rows, root in zip(factors, self.roots, strict=True)]
        sizes = [
            rows.sum(axis=0) ** 2 if n and self._by_sums else np.square(rows).sum(axis=0)
            for n, rows in enumerate(plain)
            if n != mode
        ]
        own = np.ones_like(self.roots[mode]) if mode and self._by_sums else self.roots[mode] ** 2
        return np.asarray(self._ridge * own * np.prod(sizes, axis=0))

    def _system(self, mode: int, factors: list[Array], wide: bool) -> tuple[Array, Array]:
        cells, x = self._sorted_by(mode)
        others: list[Array] = [
            rows.astype(np.float64 if wide else np.float32) for rows in factors[:mode] + factors[mode + 1 :]
        ]
        gram = np.asarray(math.prod(rows.T.astype(np.float64) @ rows for rows in others))
        return gram, _wide_sums(cells, x, others) if wide else cells.sum_into_slices(x, others)

    def _sorted_by(self, mode: int) -> tuple[Cells, Array]:
        if mode not in self._by_mode:
            columns = [slice_of_entries(self._sample), *self._sample.indices.T]
            keys = columns.pop(mode)
            order = np.argsort(keys, kind="stable")
            starts = np.searchsorted(keys[order], np.arange(len(self.roots[mode]) + 1))
            rest = np.column_stack([each[order] for each in columns]).astype(np.uint32)
            self._by_mode[mode] = Cells(starts, rest), self._x[order]
        return self._by_mode[mode]


def _wide_sums(cells: Cells, x: Array, others: list[Array]) -> Array:
    """`Cells.sum_into_slices` in float64."""
    sums = np.zeros((len(cells.starts) - 1, others[0].shape[1]))
    for first in range(0, len(x), CHUNK):
        run = slice(first, first + CHUNK)
        terms = x[None, run] * others[0].T.take(cells.indices[run, 0], axis=1)
        for rows, indices in zip(others[1:], cells.indices[run, 1:].T, strict=True):
            terms *= rows.T.take(indices, axis=1)
        starts = np.clip(cells.starts - first, 0, terms.shape[1])
        used = starts[:-1] < starts[1:]
        sums[used] += np.add.reduceat(terms, starts[:-1][used], axis=1).T
    return sums
