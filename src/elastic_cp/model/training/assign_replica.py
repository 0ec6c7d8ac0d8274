"""A job that only assigns: it fits the slices' rows to an earlier result's other modes, which do not move.

It is a warm Poisson job with private slices, whose one step is the final refit.
"""

from collections.abc import Callable

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.paging.paged import mapped
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.block_loss import poisson_score
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.model.training.slice_division import divided

UNKNOWN = 1e-7
"""The entry of a new label in every component, so that it speaks for none of them."""
FLOOR = 1e-6
"""Of a row's largest entry. Without it, labels that share no component would leave a count with none."""
HEADROOM_BITS = 64
"""The modes' product is scaled up by so many, or that of a few rare labels would not fit float32."""


def fixed_rows(problem: Problem, margins: Array, earlier: Array | None) -> Array:
    """The first center. `earlier` has a row of NaN for each new label, and is None for the slice mode."""
    if earlier is None:
        return np.zeros((len(margins), problem.settings.rank), np.float32)
    largest = earlier.max(axis=1, keepdims=True)
    rows = np.where(largest > 1e-30, np.maximum(earlier, largest * np.float32(FLOOR)), np.float32(UNKNOWN))
    return rows * np.float32(_column_sum(problem))


def _column_sum(problem: Problem) -> float:
    return float(2 ** (HEADROOM_BITS // (len(problem.shape) - 1)))


class AssigningReplica:
    def __init__(self, problem: Problem, block: Block) -> None:
        self._problem, self._block, self.momentum = problem, block, Momentum()

    def score(self, factors: list[Array]) -> Score:
        return poisson_score(self._problem, self._block, factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        block = self._block
        shared = [rows for mode, rows in enumerate(factors) if mode != block.slice_mode]
        zeros = mapped(factors[block.slice_mode], lambda rows: np.zeros(rows.shape, np.float32))
        counts = divided(block, shared, stopped, _column_sum(self._problem), zeros)
        # An export moves each column's sum into the weights.
        sums = np.prod([rows.sum(axis=0, dtype=np.float64) for rows in shared], axis=0)
        counts *= (1 / np.maximum(sums, 1e-35)).astype(np.float32)
        proposals: list[Proposal | None] = [None] * len(factors)
        proposals[block.slice_mode] = Proposal(counts)
        return proposals, Report(entries=len(block.values))
