"""Reseeding for the Gaussian and Huber losses: the components that can best be spared are drawn afresh.

Least squares leads a random component to a strong pattern in what the others leave unexplained. Counts
merge and split instead (`model/reseed.py`), but signed components that are alike may cancel.

A component first hands its part over to the others (`sparing.py`). The gap that it left would otherwise be
the strongest pattern, and it would fall straight back.
"""

import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Move, Plan, Proposal, Report
from elastic_cp.model.general import sparing
from elastic_cp.model.general.first_rows import random_signed_rows
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.general.units import rescaled
from elastic_cp.model.search import PATIENCE, Search

RANK_PER_REDRAW = 8
MOST_GRAM_NUMBERS = 1 << 21
"""From the slice mode in a survey. Beyond this, some of its layers stand for the rest."""


class RedrawingSearch(Search):
    """A move names one component three times."""

    def __init__(
        self, rank: int, seed: int, periods: int, surveyors: Mapping[int, int], now: float, limit_s: float
    ) -> None:
        # A tangle that is left makes a false convergence, so slow exchanges must not end the search early.
        super().__init__(rank, seed, periods, surveyors, now, math.inf)
        self._at_once = max(1, rank // RANK_PER_REDRAW)
        self._grams: list[Array] = []

    def _assess(self, reports: Mapping[int, Report]) -> None:
        super()._assess(reports)
        if self.at_best:
            by_mode = zip(*(report.grams for report in reports.values()), strict=True)
            self._grams = [np.sum([gram for gram in each if gram is not None], axis=0) for each in by_mode]

    def _choose_moves(self) -> tuple[Move, ...]:
        _, members, mixtures = sparing.cheapest(self._grams, self._at_once)
        return tuple(
            Move(each, each, each, self._random.getrandbits(32), tuple(heirs), mixtures[:, place].copy())
            for place, (each, *heirs) in enumerate(members.tolist())
        )

    def _patience(self, now: float) -> int:
        return PATIENCE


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
        layer = self._layer(mode)
        for move in moves:
            assert move.mixtures is not None
            rows[:, move.heirs] = rows[:, (move.drop, *move.heirs)] @ move.mixtures[mode]
            if mode == self._block.slice_mode or not len(rows):
                rows[:, move.drop] = 0
            else:
                noise = np.random.default_rng([move.seed, mode, layer]).random((len(rows), 1))
                column = random_signed_rows(self._problem, mode, self._margins[mode], noise)
                rows[:, move.drop] = rescaled(self._problem, mode, column)[:, 0]
        return rows

    def _completed(self, report: Report, plan: Plan, probed: Sequence[Array]) -> Report:
        return replace(report, grams=self._grams(probed)) if plan.surveyors else report

    def _grams(self, factors: Sequence[Array]) -> tuple[Array | None, ...]:
        """The first block of each layer answers for it."""
        grid, rank = self._problem.grid, self._problem.settings.rank
        place = [self._layer(mode) for mode in range(len(grid))]
        stride = math.ceil(grid[self._block.slice_mode] * rank**2 / MOST_GRAM_NUMBERS)
        grams: list[Array | None] = [None] * len(grid)
        for mode, layer in enumerate(place):
            if sum(place) == layer and (mode != self._block.slice_mode or layer % stride == 0):
                rows = factors[mode].astype(np.float64)
                grams[mode] = rows.T @ rows
        return tuple(grams)
