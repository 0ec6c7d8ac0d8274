"""Chooses the trials of each generation, keeps the best models, and decides when the search has ended.

Budgets are in trials, and a trial's is in nonzeros, so a busy machine finds as good a model as an idle one.
"""

import math
import random
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem, Settings

MOST_SEARCHERS = 32
KEPT = 4
"""Models, of different lineages. Siblings would crowd out the rest, and the best of the first trials is often
not the best in the end."""
HEAT = (0.33, 0.65)
"""The usual, and the most."""
HEAT_CHANGE = 3
"""A generation's heats are spread within this factor of the best model's, or at first of the usual. What
suits the tensor suits every lineage, and one that kept a poor heat would never catch up."""
GAIN = 5e-4
"""Of what the best model explains. Models that differ by less are as good as each other."""
RENAMING_GAIN = 0.01
"""Analysts follow an earlier result's patterns, so they stay unless a cold fit would be this much better.
A single trial ends up to half of it below a whole search, so it need only gain the other half."""
ENOUGH = (3, 20)
"""The generations and the trials of a whole search. Above the usual rank they cost more, and are fewer."""
USUAL_RANK = 32
MANY = 12
"""So many trials side by side are worth the third generation. The first heats then reach further down."""
WIDE_ROWS = 1 << 15
"""A shared mode with more makes every trial dear, and further trials gain little."""
SMALL = 500_000
"""Nonzeros. On fewer, optima differ more and trials cost little, so low ranks get up to twice as many."""
LARGE = 50_000_000
"""Nonzeros. Few nodes take longer to train on more than to search, so their trials count the least too."""
MOST_COSTLY_THREADS = 8
"""Trials on several threads cost more. Up to this many, the budget stays the same for each core."""
DECLINED = math.nan
"""The score of a searcher that has no trial to suit the tensor. Training then starts without a search."""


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
    """Trials that have come to the best score, or passed their turn. Enough of them end a search."""
    kept: tuple[Kept, ...] = ()
    """The best first. None, once a search is done, means that the earlier result has not been beaten."""
    done: bool = False


class Budget(NamedTuple):
    """A search ends once it has had both the generations and the trials."""

    generations: float
    trials: float
    lineages: int = KEPT


class Winner(NamedTuple):
    """Where a kept model's rows are: with a searcher, or among those that were kept before."""

    searcher: int | None
    earlier: int | None


def may_be_wide(settings: Settings) -> bool:
    """The other kinds of trial are whole small fits, and need all rows."""
    loss = loss_named(settings.loss)
    return not (settings.only_given or loss.log_link or loss.positive)


def is_wide(problem: Problem) -> bool:
    sizes = (size for mode, size in enumerate(problem.shape) if mode != problem.slice_mode)
    return max(sizes) > WIDE_ROWS and may_be_wide(problem.settings)


def budget_of(problem: Problem) -> Budget:
    if is_wide(problem) and loss_named(problem.settings.loss).signed:
        lineages = KEPT // min(problem.threads, 2)
        return Budget(ENOUGH[0], ENOUGH[0] * lineages, lineages)  # First trials may differ by a tenth.
    if is_wide(problem):
        return Budget(1, 3, 2)  # A lone searcher tries with groups and without, and goes on from the better.
    least = 1 / 2 if problem.totals.nnz <= SMALL else 1
    cost = max(problem.settings.rank / USUAL_RANK, least) * min(problem.threads, MOST_COSTLY_THREADS)
    return Budget(ENOUGH[0] / max(cost, 1), ENOUGH[1] / cost * (2 if problem.totals.nnz > LARGE else 1))


def choose_trials(problem: Problem, standings: Standings, searchers: int) -> list[Trial]:
    draws = random.Random(f"{problem.settings.seed} {standings.generations}")
    best, trials = standings.kept[0] if standings.kept else Kept(0.0, HEAT[0]), []
    lineages, span = budget_of(problem).lineages, 3 if searchers >= MANY and not standings.kept else 2
    for searcher in range(searchers):
        heat = min(best.heat * HEAT_CHANGE ** (1 - span * (searcher + draws.random()) / searchers), HEAT[1])
        if is_wide(problem) and searchers < KEPT and standings.trials < KEPT:  # Too few to find another.
            heat = HEAT[0]
        # However few the searchers, the lineages take turns.
        is_new = len(standings.kept) + searcher < lineages and not problem.warm
        turn = standings.trials + standings.generations * (searchers % lineages == 0) + searcher
        parent = turn % len(standings.kept) if standings.kept and not is_new else None
        both_tried = standings.kept and standings.trials > 1
        grouped = best.grouped if both_tried else (standings.trials + searcher) % 2 == 1
        grouped &= parent is None or not is_wide(problem)
        trials.append(Trial(draws.getrandbits(32), parent, heat, standings.generations, grouped))
    return trials


def judge(
    budget: Budget,
    standings: Standings,
    trials: Mapping[int, tuple[Trial, float]],
    earlier: float | None,
) -> tuple[Standings, list[Winner]]:
    """`trials` has each searcher's with its score, and `earlier` the score of a warm start's own rows."""
    scored = {searcher: each for searcher, each in trials.items() if math.isfinite(each[1])}
    field = [(kept, Winner(None, place)) for place, kept in enumerate(standings.kept)]
    for searcher, (trial, score) in scored.items():
        lineage = trial.seed if trial.parent is None else standings.kept[trial.parent].lineage
        field.append((Kept(score, trial.heat, lineage, trial.grouped), Winner(searcher, None)))
    field.sort(key=lambda each: -each[0].score)
    best_of_lineage = {each[0].lineage: each for each in reversed(field)}
    field = [each for each in field if each is best_of_lineage[each[0].lineage]][: budget.lineages]
    best = field[0][0].score if field else -math.inf
    margin, confirmations = GAIN * abs(best), standings.confirmations
    if earlier is not None and not standings.kept and not best > earlier + RENAMING_GAIN / 2 * abs(best):
        confirmations, field = confirmations + len(trials) / 2, []
    else:
        stands = bool(standings.kept) and best <= standings.kept[0].score + margin
        confirmations = (confirmations + len(trials) - len(scored)) * stands
        confirmations += sum(score >= best - margin for _, score in scored.values())
    generations, count = standings.generations + 1, standings.trials + len(trials)
    spent = (
        generations >= min(budget.generations, 2 if len(trials) >= MANY else math.inf)
        and count >= budget.trials
    )
    # The few best of many trials are close on any tensor.
    declined = bool(trials) and all(math.isnan(score) for _, score in trials.values())
    done = spent or declined or confirmations >= max(KEPT, len(trials) / 2)
    kept = tuple(each for each, _ in field)
    return Standings(generations, count, confirmations, kept, done), [winner for _, winner in field]
