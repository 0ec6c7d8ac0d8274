"""The controller's side of reseeding, which lifts a fit out of a poor local optimum.

A trial merges two alike components, splits a mixed one into the freed place, and trains for a few periods.
An assessment then probes the result, which is kept only if its loss is the lowest so far. Every step of a
search names every block, so that all of them agree on what a component means.
"""

import random
from collections import Counter
from collections.abc import Mapping

import msgspec

from elastic_cp.model.exchange import Move, Plan, Report

PATIENCE = 4
"""A search ends after this many trials in a row that were not worth their time."""
CHEAP_S = 2.0
"""Once a search has taken this long, one such trial ends it."""
WORTH = 0.0005
"""Of the gain over the null model."""
RANK_PER_MOVE = 32
"""A trial at a higher rank makes several moves at once, until one such trial fails."""


class Search:
    def __init__(self, rank: int, seed: int, periods: int, surveyor: int, now: float, limit_s: float) -> None:
        self.ends_at = now + limit_s
        self.best_loss: float | None = None
        self.done = False
        self.at_best = True
        """Whether the center is the best one so far, and so may be saved."""
        self._periods, self._surveyor = periods, surveyor
        self._random = random.Random(seed)
        self._at_once = max(1, rank // RANK_PER_MOVE)
        self._cheap_until = now + CHEAP_S
        self._survey = Report()
        self._splits: Counter[int] = Counter()
        self._merges: Counter[tuple[int, int]] = Counter()
        self._failures = 0
        self._periods_left = 0

    def assessment(self, training: Plan) -> Plan:
        return msgspec.structs.replace(training, barrier=True, surveyor=self._surveyor, probe=True)

    def next_plan(self, reports: Mapping[int, Report], now: float, training: Plan) -> Plan:
        """The plan after a step. Once `done`, only its `undo` matters."""
        training = msgspec.structs.replace(training, barrier=True, probe=False)
        if self._periods_left:
            self._periods_left -= 1
            self.at_best = False
            return training if self._periods_left else self.assessment(training)
        self._assess(reports)
        moves = self._choose_moves()
        patience = PATIENCE if now < self._cheap_until else 1
        self.done = not moves or self._failures >= patience or now >= self.ends_at
        self._periods_left = self._periods
        return msgspec.structs.replace(training, moves=moves, mark=self.at_best, undo=not self.at_best)

    def _assess(self, reports: Mapping[int, Report]) -> None:
        probes = [report.probe for report in reports.values() if report.probe is not None]
        loss, null = sum(probe.loss for probe in probes), sum(probe.null for probe in probes)
        self.at_best = self.best_loss is None or loss < self.best_loss
        if self.best_loss is not None:
            worth = self.best_loss - loss > WORTH * abs(null - loss)
            self._failures = 0 if worth else self._failures + 1
        if self.at_best:
            self.best_loss, self._survey = loss, reports[self._surveyor]
            self._merges.clear()
        elif self._at_once > 1:
            self._at_once //= 2
            self._failures = 0

    def _choose_moves(self) -> tuple[Move, ...]:
        """The best offers among those tried least. A failure is more often the split's fault."""
        merges = sorted(self._survey.merges, key=lambda pair: self._merges[pair] // 2)
        splits = sorted(self._survey.splits, key=lambda component: self._splits[component])
        moves: list[Move] = []
        busy: set[int] = set()
        for keep, drop in merges:
            split = next((other for other in splits if other not in busy | {keep, drop}), None)
            if split is None or busy & {keep, drop} or len(moves) == self._at_once:
                continue
            moves.append(Move(keep, drop, split, self._random.getrandbits(32)))
            busy |= {keep, drop, split}
            self._merges[keep, drop] += 1
            self._splits[split] += 1
        return tuple(moves)
