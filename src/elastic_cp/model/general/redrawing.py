"""Reseeding for the Gaussian loss: the components that are worth least are drawn afresh.

Least squares leads a random component to a strong pattern in what the others leave unexplained. Counts
merge and split instead (`model/reseed.py`), but signed components that are alike may cancel.

Alike components can also be tangled: two share one pattern, or three share two. Each then seems to be worth
much, and the loss is flat for dozens of passes before the spare one drifts off. So the component that
overlaps most with the others is drawn afresh too.
"""

import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Move, Plan, Proposal, Report
from elastic_cp.model.general.center import random_signed_rows, rescaled
from elastic_cp.model.general.newton import moment
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.general.steps import all_but_each
from elastic_cp.model.search import PATIENCE, Search

RANK_PER_REDRAW = 8
DAMPING = 1e-4
TANGLED = 0.05
"""A component may be tangled if refitting one mode would make up for this part of its squares."""
MOST_FAILED_UNTANGLINGS = 2
"""The data's own patterns may overlap, and then every such trial fails."""


class RedrawingSearch(Search):
    """A move names one component three times."""

    def __init__(
        self, rank: int, seed: int, periods: int, surveyors: Mapping[int, int], now: float, limit_s: float
    ) -> None:
        # A tangle that is left makes a false convergence, so slow exchanges must not end the search early.
        super().__init__(rank, seed, periods, surveyors, now, math.inf)
        self._at_once = max(1, rank // RANK_PER_REDRAW)
        self._worth = np.zeros(rank)
        self._overlap = np.zeros(rank)
        self._untangling: int | None = None
        """The component that this trial draws afresh for its overlap."""
        self._failed_untanglings: list[int] = []

    def _assess(self, reports: Mapping[int, Report]) -> None:
        failures = self._failures
        super()._assess(reports)
        if self._untangling is not None and self._failures:
            # That says nothing of the weakest components, whose trials go on as they would have.
            self._failed_untanglings.append(self._untangling)
            self._failures = failures
        if self.at_best:
            surveys = [report.worth for report in reports.values() if report.worth is not None]
            self._worth, least, squares = np.sum(surveys, axis=0)
            self._overlap = (squares - least) / (squares + 1e-300)

    def _choose_moves(self) -> tuple[Move, ...]:
        self._untangling = self._most_tangled() if self._failures or not self.at_best else None
        weakest = np.argsort(self._worth)[: self._at_once].tolist()
        chosen = weakest if self._untangling is None else [self._untangling]
        return tuple(Move(each, each, each, self._random.getrandbits(32)) for each in chosen)

    def _most_tangled(self) -> int | None:
        overlap = self._overlap.copy()
        overlap[self._failed_untanglings] = 0
        if overlap.max() < TANGLED or len(self._failed_untanglings) >= MOST_FAILED_UNTANGLINGS:
            return None
        return int(overlap.argmax())

    def _patience(self, now: float) -> int:
        """Only the user's time limit ends a search before a tangle has been tried."""
        return PATIENCE if self._untangling is None else self._failures + 1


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
        """See `Report.worth`."""
        grams = [len(part) * moment(part, None) for part in (rows, *others)]
        squares = np.prod([np.diag(gram) for gram in grams], axis=0)
        by_mode = np.array([squares * _unshared(gram) for gram in all_but_each(grams)])
        return np.array([by_mode[0], by_mode.min(axis=0), squares])


def _unshared(gram: Array) -> Array:
    """For each vector, the part of its squares that no combination of the others can supply."""
    lengths = np.sqrt(np.diag(gram) + 1e-300)
    cosines = gram / lengths[:, None] / lengths
    return np.asarray(1 / np.diag(np.linalg.inv(cosines + DAMPING * np.eye(len(gram)))))
