"""What a Poisson model gains on the null model at held-out counts. Both are told each count's slice."""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.prediction import afresh
from elastic_cp.model.prediction.smoothing import blended, smoothed_mix
from elastic_cp.model.prediction.splitting import Held, margins_of, without
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.slice_rows import expected_counts

TINY = 1e-300


def gain_afresh(problem: Problem, tensor: Block, held: Held, seed: int) -> float:
    """Of a new fit to the rest, scaled to the whole tensor."""
    factors = afresh.fitted(problem, seen := without(tensor, held), seed)
    model = _Model(problem, factors, np.array([rows.sum(axis=0, dtype=np.float64) for rows in factors]))
    gains = model.smoothed_gains(held, margins_of(seen), model.counts, np.zeros(len(held.x)))
    return float(gains @ held.x * problem.totals.total / held.x.sum())


def optimism(
    problem: Problem,
    block: Block,
    held: Held,
    margins: Sequence[Array],
    factors: Sequence[Array],
    sums: Array,
) -> float:
    """How much more the block's counts gain for having been fitted. `sums` are the factors' column sums."""
    model = _Model(problem, factors, sums)
    counts = expected_counts(without(block, held), list(model.shared.values()), model.shares)
    lost = model.gains(held, margins) - model.smoothed_gains(held, margins, counts, held.x)
    return float(lost @ (held.x * held.stands_for))


class _Model:
    """On one block, which may have only a layer of each mode."""

    def __init__(self, problem: Problem, factors: Sequence[Array], sums: Array) -> None:
        self._own, self._unit = problem.slice_mode, problem.totals.total / problem.totals.nnz
        columns = [
            (rows / (each + TINY)).astype(np.float32) for rows, each in zip(factors, sums, strict=True)
        ]
        self.shared = {mode: rows for mode, rows in enumerate(columns) if mode != self._own}
        self._exposures = {mode: rows.sum(axis=0, dtype=np.float64) for mode, rows in self.shared.items()}
        self._weights, self._rows = sums.prod(axis=0), columns[self._own]
        in_block = self._weights * np.prod(list(self._exposures.values()), axis=0) + TINY
        self.shares, self.counts = in_block / in_block.sum(), self._rows * in_block

    def gains(self, held: Held, margins: Sequence[Array]) -> Array:
        """For each count, as `fit` has it."""
        lifts = self._chances(held) @ self._weights / (self.counts[held.cells[self._own]].sum(axis=1) + TINY)
        for mode in self.shared:
            lifts *= margins[mode].sum() / margins[mode][held.cells[mode]]
        return np.asarray(np.log(lifts + 1e-30))

    def smoothed_gains(self, held: Held, margins: Sequence[Array], counts: Array, seen: Array) -> Array:
        """With these `counts` of the slices. Shared rows are sums of counts: `seen` is taken out of them."""
        parts = self._chances(held)
        parts *= (seen / (parts @ self._weights + TINY))[:, None]
        counts = counts[held.cells[self._own]]
        lifts, known = smoothed_mix(counts, self.shares, self._unit), counts.any(axis=1)
        for mode, rows in self.shared.items():
            rest = margins[mode][held.cells[mode]] - seen
            known &= rest > 1e-9 * seen  # Neither model could expect a label that is nowhere else.
            null = np.maximum(rest, TINY) / np.maximum(margins[mode].sum() - seen, TINY)
            left = np.maximum(rows[held.cells[mode]] - parts, 0)
            lifts *= left / (np.maximum(self._exposures[mode] - parts, left) * null[:, None] + TINY)
        return np.asarray(np.where(known, np.log(blended(lifts.sum(axis=1), 1.0)), 0.0))

    def _chances(self, held: Held) -> Array:
        chances = self._rows[held.cells[self._own]].astype(np.float64)
        for mode, rows in self.shared.items():
            chances *= rows[held.cells[mode]]
        return np.asarray(chances)
