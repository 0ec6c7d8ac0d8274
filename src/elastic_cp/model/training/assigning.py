"""A job that only assigns: it fits the slices' rows to an earlier result's other modes, which do not move.

It is a warm Poisson job with private slices, whose one step is the final refit.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.model.training.scoring import poisson_score
from elastic_cp.model.training.slice_rows import expected_counts

UNKNOWN = 1e-7
"""The entry of a new label in every component, so that it speaks for none of them."""


def fixed_rows(problem: Problem, margins: Array, earlier: Array | None) -> Array:
    """The first center. `earlier` has a row of NaN for each new label, and is None for the slice mode."""
    if earlier is None:
        return np.zeros((len(margins), problem.settings.rank), np.float32)
    return np.fmax(earlier, np.float32(UNKNOWN))


class AssigningReplica:
    def __init__(self, problem: Problem, block: Block) -> None:
        self._problem, self._block, self.momentum = problem, block, Momentum()

    def score(self, factors: list[Array]) -> Score:
        return poisson_score(self._problem, self._block, factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        block, rank = self._block, self._problem.settings.rank
        shared = [rows for mode, rows in enumerate(factors) if mode != block.slice_mode]
        sums = [rows.sum(axis=0, dtype=np.float64) for rows in shared]
        # One more row stands for the labels that the input lacks, so that a slice's row does not depend on
        # which other slices come with it.
        whole = [
            np.vstack([rows, np.maximum(1 - total, 0)]) for rows, total in zip(shared, sums, strict=True)
        ]
        sizes = tuple(size + (mode != block.slice_mode) for mode, size in enumerate(block.sizes))
        counts = expected_counts(replace(block, sizes=sizes), whole, np.full(rank, 1 / rank), stopped=stopped)
        # An export moves each column's sum into the weights.
        counts *= (1 / np.maximum(np.prod(sums, axis=0), 1e-25)).astype(np.float32)
        proposals: list[Proposal | None] = [None] * len(factors)
        proposals[block.slice_mode] = Proposal(counts)
        return proposals, Report(entries=len(block.values))
