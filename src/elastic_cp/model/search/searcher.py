"""What runs trials on one node."""

from collections.abc import Callable
from operator import itemgetter
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.search.als_trial import AlternatingSearcher
from elastic_cp.model.search.annealed_trial import AnnealingSearcher
from elastic_cp.model.search.hubs import AroundHubs, hubs_in
from elastic_cp.model.search.likeness import twins
from elastic_cp.model.search.newcomers import has_newcomers
from elastic_cp.model.search.overgrown_trial import OvergrowingSearcher
from elastic_cp.model.search.restart_trial import RestartingSearcher
from elastic_cp.model.search.samples import Sample, searches_as_poisson
from elastic_cp.model.search.tournament import DECLINED, RENAMING_GAIN, Trial
from elastic_cp.model.solvers import ill_conditioning
from elastic_cp.model.training import masked_samples
from elastic_cp.model.training.center import around

HANDICAP = 1.5 * RENAMING_GAIN
"""It undoes the earlier rows' head start, and allows for a first trial that is well below a whole search."""


class Searcher(Protocol):
    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """A score that compares with the other searchers', and the rows of every mode but the slice mode.

        `parent` has a row of NaN for each new label. Runs in a thread, and returns soon after `stopped()`.
        """


def may_decline(problem: Problem) -> bool:
    """Then no trial would judge a guess at a new date's row, so the parent should have none."""
    loss = loss_of(problem)
    return loss.positive or (problem.settings.only_given and loss.nonnegative)


def make_searcher(problem: Problem, training: Sample, validation: Sample, margins: list[Array]) -> Searcher:
    if problem.settings.only_given and not loss_of(problem).nonnegative:
        return RestartingSearcher(problem, training, validation, margins)
    if problem.settings.only_given:
        return _Declining(problem.settings.rank, [np.full((len(each), 1), 1 / len(each)) for each in margins])
    if not validation.block.mask:
        return _for_loss(problem, training, validation, margins)
    way = masked_samples.way_for(problem, validation.block, margins)
    before, after = masked_samples.lifts(way, validation.block)
    training, validation = (
        replace(each, block=masked_samples.as_searched(way, each.block, margins))
        for each in (training, validation)
    )
    searcher = _for_loss(problem, training, validation, list(map(np.multiply, margins, before)))
    return _AtFullExposure(searcher, after, loss_of(problem).nonnegative)


def _for_loss(problem: Problem, training: Sample, validation: Sample, margins: list[Array]) -> Searcher:
    if loss_of(problem).positive:
        return _for_positive(problem, training, validation, margins)
    general = OvergrowingSearcher if loss_of(problem).signed else RestartingSearcher
    kind = AnnealingSearcher if searches_as_poisson(problem) else general
    searcher: Searcher = kind(problem, training, validation, margins)
    hubs = isinstance(searcher, AnnealingSearcher) and hubs_in(
        problem, training, validation, searcher.unexplained
    )
    if hubs and problem.settings.rank > 1:
        searcher = _BothWays(searcher, AroundHubs(problem, training, validation, margins, hubs).rows)
    if training.lighter is not None:
        lightened = kind(problem, training.lightened(), validation.lightened(), margins)
        searcher = _BothWays(searcher, lambda *arguments: lightened.run(*arguments)[1])
    return _MakingRoom(searcher, margins, loss_of(problem).nonnegative) if problem.warm else searcher


def _for_positive(problem: Problem, training: Sample, validation: Sample, margins: list[Array]) -> Searcher:
    """Unless its patterns are ill-conditioned, every search that was tried led such a loss to a worse fit
    than none.
    """
    unit, shares = (
        problem.totals.absolute / problem.totals.nnz,
        [(each / each.sum())[:, None] for each in margins],
    )
    own, common = training.weighed(unit=unit), validation.weighed(unit=unit)
    if not ill_conditioning.is_ill_conditioned(common, shares):
        return _Declining(problem.settings.rank, shares)
    searcher = AlternatingSearcher(problem, own, common, margins)
    return _MakingRoom(searcher, margins, nonnegative=True) if problem.warm else searcher


class _Declining:
    """Its rows are a random start, for a caller that needs some.

    A warm start's new labels get theirs too, and such a model beats the earlier one. Rows that are alike in
    every component would make the components one, and no step parts those. So twins start afresh too.
    """

    def __init__(self, rank: int, shares: list[Array]) -> None:
        self._rank, self._shares = rank, shares

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        random = np.random.default_rng(trial.seed)
        drawn = [around(each, random.random((len(each), self._rank))) for each in self._shares]
        if parent is None:
            return DECLINED, drawn
        are_twins = twins(list(map(np.nan_to_num, parent)))
        are_new = [np.isnan(rows) | are_twins for rows in parent]
        if not any(each.any() for each in are_new):
            return DECLINED, drawn
        return float(trial.heat > 0), list(map(np.where, are_new, drawn, parent))


class _BothWays:
    """Beside giant slices or hubs: a trial at their true weight, and one in which they count for less.

    The loss at the true weight chooses.
    """

    def __init__(
        self,
        true: Searcher,
        lightened: Callable[[Trial, list[Array] | None, Callable[[], bool]], list[Array]],
    ) -> None:
        self._true, self._lightened = true, lightened

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        found = self._true.run(trial, parent, stopped)
        if not trial.heat:
            return found
        rows = self._lightened(trial, parent, stopped)
        return max(found, self._true.run(replace(trial, heat=0.0), rows, stopped), key=itemgetter(0))


class _AtFullExposure:
    """Around a searcher whose rows are as much too low as the `lifts` say."""

    def __init__(self, searcher: Searcher, lifts: list[Array], nonnegative: bool) -> None:
        self._searcher, self._norm = searcher, 1 if nonnegative else 2
        self._lifts = [each.astype(np.float32)[:, None] for each in lifts]

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        score, rows = self._searcher.run(trial, parent and list(map(np.divide, parent, self._lifts)), stopped)
        lifted = map(np.multiply, rows, self._lifts)
        return score, [
            each / (np.linalg.norm(each, self._norm, axis=0) + np.float32(1e-30)) for each in lifted
        ]


class _MakingRoom:
    """For a warm start: where there are newcomers, the earlier rows yield to any trial that is near them."""

    def __init__(self, searcher: Searcher, margins: list[Array], nonnegative: bool) -> None:
        self._searcher, self._margins, self._nonnegative = searcher, margins, nonnegative

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        assert parent is not None
        score, rows = self._searcher.run(trial, parent, stopped)
        pairs = zip(parent, self._margins, strict=True)
        if not trial.heat and any(has_newcomers(*pair, self._nonnegative) for pair in pairs):
            score -= HANDICAP * abs(score)
        return score, rows
