"""A trial for counts whose patterns are faint (`solvers/faint.py`): non-negative alternating least squares.

Each value is divided by the root of the margins' product, which makes the squares the Poisson loss to second
order. Unlike EM, least squares goes as fast however alike the components are.
"""

import math
from collections.abc import Callable

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.solvers import faint
from elastic_cp.model.solvers.cells import Cells
from elastic_cp.model.training.slice_rows import slice_totals

SWEEPS = (20, 200)
"""The least and the most."""
VISITED = 20_000_000
"""Nonzeros, by the sweeps between those."""
SCORING_STEPS = 3
FAINTEST_IN_FLOAT32 = 2e-6
"""Of loss for each count. Below it, the native loop's sums err by as much as the components differ."""
CHUNK = 1 << 14


class AlternatingSearcher:
    def __init__(self, rank: int, training: Block, common: Block, margins: list[Array]) -> None:
        """The samples' values are weighed. `margins` are those of the modes other than the slice mode."""
        self._rank, self._training, self._common = rank, training, common
        self._shares = [(margin / margin.sum())[:, None] for margin in margins]
        self._roots = [np.sqrt(each) + 1e-30 for each in (slice_totals(training)[:, None], *self._shares)]
        slices = np.repeat(np.arange(len(training.starts) - 1), np.diff(training.starts))
        columns = [slices, *training.indices.T]
        x = training.values / math.prod(root[at, 0] for root, at in zip(self._roots, columns, strict=True))
        self._by_mode = []
        for mode, keys in enumerate(columns):
            order = np.argsort(keys, kind="stable")
            starts = np.searchsorted(keys[order], np.arange(len(self._roots[mode]) + 1))
            rest = np.column_stack([each[order] for each in columns[:mode] + columns[mode + 1 :]])
            self._by_mode.append((Cells(starts, rest.astype(np.uint32)), x[order]))
        self._null = self._loss(self._shares)
        contrast = max(self._null / float(common.values.sum(dtype=np.float64)), 0) + 1e-12
        self._is_wide = contrast < FAINTEST_IN_FLOAT32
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
        pairs = zip(parent, self._shares, self._roots[1:], strict=True)
        factors = [np.repeat(self._roots[0], self._rank, axis=1) / self._rank]
        factors += [
            np.where(np.isnan(rows), share, rows + 1e-9 * share) / root for rows, share, root in pairs
        ]
        factors = self._swept(factors, stopped)
        shared = [rows * root for rows, root in zip(factors[1:], self._roots[1:], strict=True)]
        shared = [(rows / rows.sum(axis=0)).astype(np.float32) for rows in shared]
        return self._null - self._loss(shared), shared

    def _swept(self, factors: list[Array], stopped: Callable[[], bool]) -> list[Array]:
        """With Nesterov's momentum, which begins anew when a sweep turns against it."""
        ahead, steps = factors, 0
        for _ in range(int(np.clip(VISITED // len(self._training.values), *SWEEPS))):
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
        for mode, (cells, x) in enumerate(self._by_mode):
            kind = np.float64 if self._is_wide else np.float32
            others: list[Array] = [rows.astype(kind) for rows in factors[:mode] + factors[mode + 1 :]]
            gram = np.asarray(math.prod(rows.T.astype(np.float64) @ rows for rows in others))
            sums = _wide_sums(cells, x, others) if self._is_wide else cells.sum_into_slices(x, others)
            factors[mode] = faint.nonnegative(gram, sums, factors[mode])
            if mode:
                lengths = np.linalg.norm(factors[mode], axis=0)
                factors[mode], factors[0] = factors[mode] / lengths, factors[0] * lengths
        return factors

    def _loss(self, shared: list[Array]) -> float:
        rank = shared[0].shape[1]
        rows = np.repeat(slice_totals(self._common)[:, None] / rank, rank, axis=1)
        shared = [each.astype(np.float32) for each in shared]
        return float(faint.refitted(self._common, 1.0, rows, shared, SCORING_STEPS)[1].sum())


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
