"""The controller's side of reseeding, which lifts a fit out of a poor local optimum.

A trial merges two alike components, splits a mixed one into the freed place, and trains for a few periods.
An assessment then probes the result, which is kept only if its loss is the lowest so far. Every step of a
search names every block, so that all of them agree on what a component means.
"""

import math
import random
import statistics
from collections import Counter
from collections.abc import Mapping

import msgspec
import numpy as np

from elastic_cp.model.exchange import Merge, Move, Plan, Report, Split
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem
from elastic_cp.model.reseed import rank_splits
from elastic_cp.model.stages import redraws

PATIENCE = 4
"""A search ends after this many trials in a row that were not worth their time."""
MEASURED_PATIENCE = 2
"""The same where the splits' gains are measured, since the best have then been tried first."""
CHEAP_S = 2.0
"""Once a search has taken this long, one such trial ends it."""
WORTH = 0.0005
"""Of the gain over the null model."""
POSSIBLE = 0.7
"""A move is tried only if its split's estimated gain is this many times its merge's cost."""
LIKELY = 1.0
"""The same for every further move of a trial. After such a trial fails, the next makes half as many."""
TANGLED = 3.0
"""A merged pair whose split is worth this many times the merge's cost, and any other split, was badly cut."""
RANK_PER_MOVE = 32
"""Sets the moves in a trial where the gains are not measured."""
SEARCH_TIME = 2
"""A search may take this many times as long as exploring did."""
TRIAL_PERIODS = (2, 6)
"""The least and the most, if a period is a pass or more. Replicated rows always need the most."""
TRIAL_BATCHES = 10
"""The halves of a split begin almost alike, and move apart by a factor with each mini-batch."""
REPLICATED_REDRAW_PERIODS = 12
"""A component that is drawn afresh has further to go than one that is split."""
ROBUST_PERIODS = 4
MOST_SHORT_PERIODS = 100


def time_limit_s(exploring_s: float) -> float:
    return max(2 * CHEAP_S, SEARCH_TIME * exploring_s)


def trial_periods(problem: Problem, reports: Mapping[int, Report]) -> int:
    """How long a trial trains, from the reports of the last period of exploring."""
    passes = min(1.0, max(report.passes for report in reports.values()))  # A given period may be short.
    periods, most = TRIAL_PERIODS
    if not problem.has_private_slices:
        periods = REPLICATED_REDRAW_PERIODS if redraws(problem) else most
    elif loss_named(problem.settings.loss).robust:
        periods = ROBUST_PERIODS
    elif batches := [report.batches for report in reports.values() if report.batches]:
        periods = min(max(periods, math.ceil(TRIAL_BATCHES * passes / statistics.median(batches))), most)
    return min(round(periods / passes), MOST_SHORT_PERIODS)


def choose_surveyors(problem: Problem, reports: Mapping[int, Report]) -> dict[int, int]:
    """The busiest block of each layer of each shared mode, with its nonzeros, and the busiest of all first.

    A block cannot tell that a component covers two patterns if one of them lies in another layer.
    """
    surveyors: dict[int, int] = {}
    covered: set[tuple[int, int]] = set()
    for block in sorted(reports, key=lambda block: -reports[block].entries):
        place = map(int, np.unravel_index(block, problem.grid))
        layers = {(mode, layer) for mode, layer in enumerate(place) if mode != problem.slice_mode}
        if layers - covered:
            surveyors[block] = reports[block].entries
            covered |= layers
    return surveyors


class Search:
    def __init__(
        self, rank: int, seed: int, periods: int, surveyors: Mapping[int, int], now: float, limit_s: float
    ) -> None:
        self.ends_at = now + limit_s
        self.best_loss: float | None = None
        self.done = False
        self.at_best = True
        """Whether the center is the best one so far, and so may be saved."""
        self._periods, self._surveyors = periods, surveyors
        self._random = random.Random(seed)
        self._at_once = rank
        self._unmeasured_at_once = max(1, rank // RANK_PER_MOVE)
        self._moves: tuple[Move, ...] = ()
        self._cheap_until = now + CHEAP_S
        self._survey = Report()
        self._splits: Counter[int] = Counter()
        self._merges: Counter[tuple[int, int]] = Counter()
        self._failures = 0
        self._periods_left = 0

    def stop(self, now: float) -> None:
        """The trial under way is assessed as it stands, and is the last."""
        self.ends_at, self._periods_left = now, min(self._periods_left, 1)

    def assessment(self, training: Plan) -> Plan:
        return msgspec.structs.replace(training, barrier=True, surveyors=tuple(self._surveyors), probe=True)

    def next_plan(self, reports: Mapping[int, Report], now: float, training: Plan) -> Plan:
        """The plan after a step. Once `done`, only its `undo` matters."""
        training = msgspec.structs.replace(training, barrier=True, probe=False)
        if self._periods_left:
            self._periods_left -= 1
            self.at_best = False
            return training if self._periods_left else self.assessment(training)
        self._assess(reports)
        recuts = () if self.at_best else self._recuts(self._pooled_survey(reports))
        if recuts:
            self._failures = 0
        moves = self._moves = recuts or self._choose_moves()
        self.done = not moves or self._failures >= self._patience(now) or now >= self.ends_at
        self._periods_left = self._periods
        return msgspec.structs.replace(training, moves=moves, mark=self.at_best, undo=not self.at_best)

    def _patience(self, now: float) -> int:
        if now >= self._cheap_until:
            return 1
        return MEASURED_PATIENCE if any(split.gain is not None for split in self._survey.splits) else PATIENCE

    def _assess(self, reports: Mapping[int, Report]) -> None:
        probes = [report.probe for report in reports.values() if report.probe is not None]
        loss, null = sum(probe.loss for probe in probes), sum(probe.null for probe in probes)
        self.at_best = self.best_loss is None or loss < self.best_loss
        if self.best_loss is not None:
            worth = self.best_loss - loss > WORTH * abs(null - loss)
            self._failures = 0 if worth else self._failures + 1
        if self.at_best:
            self.best_loss, self._survey = loss, self._pooled_survey(reports)
            self._merges.clear()
            for move in self._moves:
                self._splits[move.split] = self._splits[move.drop] = 0
        elif len(self._moves) > 1:
            self._at_once = len(self._moves) // 2
            self._failures = 0

    def _pooled_survey(self, reports: Mapping[int, Report]) -> Report:
        """The first surveyor's merges, and each split's mean gain."""
        first = reports[next(iter(self._surveyors))]
        if not first.splits or first.splits[0].gain is None:
            return first
        gains = np.zeros(len(first.splits))
        for block, entries in self._surveyors.items():
            for split in reports[block].splits:
                gains[split.component] += entries * (split.gain or 0.0)
        return Report(merges=first.merges, splits=rank_splits(gains / max(1, sum(self._surveyors.values()))))

    def _recuts(self, failed: Report) -> tuple[Move, ...]:
        """Moves that merge a pair and split it again, from the survey of a trial that failed.

        Two components can each hold both of two patterns, in different layers. Merging them reveals it.
        """
        gains = {split.component: split.gain or 0.0 for split in failed.splits}
        if not gains:
            return ()
        costs = {(merge.keep, merge.drop): merge.cost for merge in self._survey.merges}
        best_gain = self._survey.splits[0].gain or 0.0
        return tuple(
            Move(move.keep, move.drop, move.keep, self._random.getrandbits(32))
            for move in self._moves
            if move.split != move.keep
            and gains[move.keep] > TANGLED * max(0.0, costs[move.keep, move.drop], best_gain)
        )

    def _choose_moves(self) -> tuple[Move, ...]:
        """The best offers among those tried least. A failure is more often the split's fault."""
        merges = sorted(self._survey.merges, key=lambda merge: self._merges[merge.keep, merge.drop] // 2)
        splits = sorted(self._survey.splits, key=lambda split: self._splits[split.component])
        moves: list[Move] = []
        busy: set[int] = set()
        for merge in merges:
            pair = {merge.keep, merge.drop}
            if busy & pair or len(moves) == self._at_once:
                continue
            free = (split for split in splits if split.component not in busy | pair)
            split = next((split for split in free if self._is_worth_trying(merge, split, len(moves))), None)
            if split is not None:
                moves.append(Move(merge.keep, merge.drop, split.component, self._random.getrandbits(32)))
                busy |= {*pair, split.component}
                self._merges[merge.keep, merge.drop] += 1
                self._splits[split.component] += 1
        return tuple(moves)

    def _is_worth_trying(self, merge: Merge, split: Split, beside: int) -> bool:
        """`beside` counts the trial's other moves, which this one's failure would take with it."""
        if split.gain is None:
            return beside < self._unmeasured_at_once
        return split.gain > (LIKELY if beside else POSSIBLE) * merge.cost
