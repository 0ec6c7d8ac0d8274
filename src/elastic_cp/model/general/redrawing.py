"""Reseeding for the Gaussian loss: the components that are worth least are drawn afresh.

Least squares leads a random component to a strong pattern in what the others leave unexplained. Counts
merge and split instead (`model/reseed.py`), but signed components that are alike may cancel.
"""

from collections.abc import Callable, Mapping, Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Move, Plan, Proposal, Report
from elastic_cp.model.general.center import random_signed_rows, rescaled
from elastic_cp.model.general.newton import moment
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.search import Search

RANK_PER_REDRAW = 8
DAMPING = 1e-4


class RedrawingSearch(Search):
    """A move names one component three times."""

    def __init__(
        self, rank: int, seed: int, periods: int, surveyors: Mapping[int, int], now: float, limit_s: float
    ) -> None:
        super().__init__(rank, seed, periods, surveyors, now, limit_s)
        self._at_once = max(1, rank // RANK_PER_REDRAW)
        self._worth = np.zeros(rank)

    def _assess(self, reports: Mapping[int, Report]) -> None:
        super()._assess(reports)
        if self.at_best:
            self._worth = np.sum([r.worth for r in reports.values() if r.worth is not None], axis=0)

    def _choose_moves(self) -> tuple[Move, ...]:
        weakest = np.argsort(self._worth)[: self._at_once].tolist()
        return tuple(Move(each, each, each, self._random.getrandbits(32)) for each in weakest)


class RedrawingReplica(GeneralReplica):
    _marked: list[Array]

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        if plan.mark:
            self._marked = factors
        if plan.undo:
            factors = self._marked
        if plan.moves:
            factors = [self._redrawn(mode, rows, plan.moves) for mode, rows in enumerate(factors)]
        if plan.undo or plan.moves:
            self._forget_history()
        return super().train(plan, factors, stopped)

    def _redrawn(self, mode: int, rows: Array, moves: Sequence[Move]) -> Array:
        """Alike on every block of the layer. The slice mode's new column is left to be solved for."""
        rows = rows.copy()
        layer = int(np.unravel_index(self._index, self._problem.grid)[mode])
        for move in moves:
            if mode == self._block.slice_mode or not len(rows):
                rows[:, move.drop] = 0
            else:
                noise = np.random.default_rng([move.seed, mode, layer]).random((len(rows), 1))
                column = random_signed_rows(self._problem, mode, self._margins[mode], noise)
                rows[:, move.drop] = rescaled(self._problem, mode, column)[:, 0]
        return rows

    def _worth(self, rows: Array, others: Sequence[Array]) -> Array:
        """What the loss would rise by without each component, once the slices' `rows` were refitted."""
        gram = np.prod([len(other) * moment(other, None) for other in others], axis=0)
        sizes = np.diag(gram) + 1e-300
        cosines = gram / np.sqrt(sizes)[:, None] / np.sqrt(sizes)
        unshared = 1 / np.diag(np.linalg.inv(cosines + DAMPING * np.eye(len(gram))))
        return np.asarray(np.square(rows, dtype=np.float64).sum(axis=0) * sizes * unshared)
