"""Chooses the trials of each generation, keeps the best models, and decides when the search has ended.

Budgets are in trials, and a trial's is in nonzeros, so a busy machine finds as good a model as an idle one.
"""

import math
import random
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from elastic_cp.model.problem import Problem

MOST_SEARCHERS = 32
KEPT = 4
"""Models, of different lineages. Siblings would crowd out the rest, the best of the first trials is often not
the best in the end, and only independent models show which components are stable."""
HEAT = (0.15, 0.5)
HEAT_CHANGE = 0.1
"""A trial has the best model's heat, give or take this much. What suits the tensor suits every lineage, and
one that kept a poor heat would never catch up."""
REGROUPING = 1 / 4
"""The chance that a trial groups the rows although the best model's did not, or the reverse."""
GAIN = 5e-4
"""Of what the best model explains. Models that differ by less are as good as each other."""
RENAMING_GAIN = 0.01
"""Analysts follow an earlier result's patterns, so only a model that is this much better replaces them."""
CONFIRMATIONS, AMONG = 4, 10
"""The search ends once so many trials from random starts have come to the best score. Among more trials it
takes as large a part of them, since the few best of many are close on any tensor."""
IDLE_TRIAL = 1 / 4
"""Or once enough have failed to pass it, in two generations or more. They start near it, so count less."""
ENOUGH = (3, 20)
"""It also ends after this many generations and trials. Above the usual rank they cost more, and are fewer."""
USUAL_RANK = 32
LEAST_COST = 1 / 2
"""Below it they cost less, down to this, and a few searchers get more of them. Many never need to."""
MOST_COSTLY_THREADS = 8
"""So do those that need several threads. Up to this many, the budget stays the same for each core."""
MOST_GENERATIONS = 24


class Trial(msgspec.Struct, frozen=True, array_like=True):
    seed: int
    parent: int | None
    """Which kept model it starts from. Without one it starts from the earlier result, or else at random."""
    heat: float
    """How far the model is softened while it trains. Zero keeps the earlier result's components."""
    generation: int = 0
    grouped: bool = False
    """Whether it ties alike rows together. That is far better on some tensors, and worse on others."""


class Kept(msgspec.Struct, frozen=True, array_like=True):
    score: float
    heat: float
    lineage: int = 0
    """The seed of the first trial that it descends from."""
    grouped: bool = False


class Standings(msgspec.Struct, frozen=True):
    """What outlives an epoch, beside the kept models' rows."""

    generations: int = 0
    trials: int = 0
    confirmations: float = 0.0
    kept: tuple[Kept, ...] = ()
    """The best first. None, once a search is done, means that the earlier result has not been beaten."""
    done: bool = False


class Winner(NamedTuple):
    """Where a kept model's rows are: with a searcher, or among those that were kept before."""

    searcher: int | None
    earlier: int | None


def choose_trials(problem: Problem, standings: Standings, searchers: int) -> list[Trial]:
    draws = random.Random(f"{problem.settings.seed} {standings.generations}")
    trials = []
    for searcher in range(searchers):
        heat = HEAT[1] - (HEAT[1] - HEAT[0]) * ((searcher + draws.random()) / searchers) ** 2
        parent = searcher % len(standings.kept) if standings.kept else None
        grouped = (standings.trials + searcher) % 2 == 1
        if parent is not None:
            heat = min(max(draws.gauss(standings.kept[0].heat, HEAT_CHANGE), HEAT[0] / 2), HEAT[1])
        if parent is not None and standings.trials > 1:  # Both ways have been tried.
            grouped = standings.kept[0].grouped != (draws.random() < REGROUPING)
        trials.append(Trial(draws.getrandbits(32), parent, heat, standings.generations, grouped))
    return trials


def judge(
    rank: int,
    standings: Standings,
    trials: Mapping[int, tuple[Trial, float]],
    earlier: float | None,
    threads: int = 1,
) -> tuple[Standings, list[Winner]]:
    """`trials` has each searcher's with its score, and `earlier` the score of a warm start's own rows."""
    scored = {searcher: each for searcher, each in trials.items() if math.isfinite(each[1])}
    field = [(kept, Winner(None, place)) for place, kept in enumerate(standings.kept)]
    for searcher, (trial, score) in scored.items():
        lineage = trial.seed if trial.parent is None else standings.kept[trial.parent].lineage
        field.append((Kept(score, trial.heat, lineage, trial.grouped), Winner(searcher, None)))
    field.sort(key=lambda each: -each[0].score)
    best_of_lineage = {each[0].lineage: each for each in reversed(field)}
    field = [each for each in field if each is best_of_lineage[each[0].lineage]][:KEPT]
    best = field[0][0].score if field else -math.inf
    before = standings.kept[0].score if standings.kept else earlier
    margin = GAIN * abs(best)

    if before is None:
        confirmations = sum(score >= best - margin for _, score in scored.values()) / max(
            1, len(trials) / AMONG
        )
    elif best > before + (margin if standings.kept else RENAMING_GAIN * abs(best)):
        confirmations = 0.0
    elif standings.kept:
        confirmations = standings.confirmations + min(len(trials) * IDLE_TRIAL, CONFIRMATIONS / 2)
    else:
        confirmations, field = standings.confirmations + len(trials) * 2 * IDLE_TRIAL, []
    generations, count = standings.generations + 1, standings.trials + len(trials)
    cost = max(1.0, rank / USUAL_RANK) * min(threads, MOST_COSTLY_THREADS)
    work = count * cost * min(max(rank / USUAL_RANK, LEAST_COST), 1)
    spent = generations * cost >= (ENOUGH[0] if work >= ENOUGH[1] else MOST_GENERATIONS)
    done = spent or confirmations >= CONFIRMATIONS
    kept = tuple(each for each, _ in field)
    return Standings(generations, count, confirmations, kept, done), [winner for _, winner in field]
