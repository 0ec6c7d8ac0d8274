"""A whole fit in one thread, of a tensor that is one small block: a search, and training."""

import itertools
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.control.controller import Controller
from elastic_cp.model.control.tally import Tallier
from elastic_cp.model.exchange import Verdict
from elastic_cp.model.problem import Problem, Settings, Totals
from elastic_cp.model.scoring.baseline import baseline
from elastic_cp.model.search import samples, tournament
from elastic_cp.model.search.searcher import Searcher, make_searcher
from elastic_cp.model.training.center import initial_rows, merge
from elastic_cp.model.training.replica import make_replica
from elastic_cp.model.training.slice_rows import margins_of

EXCHANGES, MORE_EXCHANGES = 20, 8
"""From a trial's rows, and from those of a fit to nearly the same values."""
SEARCHED_ENTRIES = 300_000
"""Summed over the trials. The smaller a tensor, the further one trial ends from what the job will find."""


def fitted(
    job: Problem, seed: int, stopped: Callable[[], bool], block: Block, start: list[Array] | None
) -> list[Array]:
    """The factors, from random ones unless there is a `start`."""
    if start and stopped():
        return start
    problem, margins = _alone(job, seed, block), margins_of(block)
    factors = start or _first_rows(problem, block, margins, stopped)
    replica, controller = make_replica(problem, 0, block, margins), Controller(problem, None, 0)
    plan, tally = controller.plan, Tallier()
    for step in itertools.count(1):
        # Out of time, a refit makes one round, as a job's does. If it were stopped it would make none.
        proposals, report = replica.train(replace(plan, seconds=0.0) if stopped() else plan, factors, bool)
        if step == (MORE_EXCHANGES if start else EXCHANGES) or stopped():
            controller.stop()
        decision = controller.step(tally({0: replace(report, seconds=1.0)}), float(step))
        if decision.verdict is not Verdict.DIVERGED:
            factors = [
                merge(problem, decision.rule, mode, rows, [proposal] if proposal else [])
                for mode, (rows, proposal) in enumerate(zip(factors, proposals, strict=True))
            ]
        if decision.verdict is not Verdict.CONTINUE or decision.plan.thorough:  # A stand-in claims no rest.
            break
        plan = decision.plan
    return factors


def fit_of(job: Problem, block: Block, factors: list[Array]) -> float:
    """As a job would report it."""
    problem, margins = _alone(job, 0, block), margins_of(block)
    loss = make_replica(problem, 0, block, margins).score(factors).loss
    return baseline(problem, 0, block, margins).fit(loss)


def _alone(job: Problem, seed: int, block: Block) -> Problem:
    x, given, grid = block.values.astype(np.float64), job.settings, (1,) * len(block.sizes)
    settings = Settings(rank=given.rank, loss=given.loss, ridge=given.ridge, seed=given.seed + seed + 1)
    totals = Totals(len(x), float(x.sum()), float(np.abs(x).sum()), float(x @ x), float(np.abs(x).max()))
    return replace(job, settings=settings, shape=block.sizes, grid=grid, totals=totals, warm=False)


def _first_rows(
    problem: Problem, block: Block, margins: list[Array], stopped: Callable[[], bool]
) -> list[Array]:
    own, found = block.slice_mode, list[Array | None]([None] * len(margins))
    if samples.is_searched(problem):
        sample = samples.Sample(block, np.ones(block.sizes[own], np.float32))
        searcher = make_searcher(problem, sample, sample, margins[:own] + margins[own + 1 :])
        rows = _searched(problem, searcher, stopped)
        problem, found = replace(problem, warm=True), [*rows[:own], None, *rows[own:]]
    return [
        initial_rows(problem, mode, margin, np.arange(len(margin), dtype=np.uint64), found[mode])
        for mode, margin in enumerate(margins)
    ]


def _searched(problem: Problem, searcher: Searcher, stopped: Callable[[], bool]) -> list[Array]:
    """The best rows of a tournament with one searcher, as far as that is affordable."""
    most = SEARCHED_ENTRIES // problem.totals.nnz if samples.searches_as_poisson(problem) else 1
    standings, kept = tournament.Standings(), list[list[Array]]()
    trial = tournament.Trial(problem.settings.seed % 2**32, None, tournament.HEAT[0])
    while True:
        score, rows = searcher.run(trial, None if trial.parent is None else kept[trial.parent], stopped)
        standings, winners = tournament.judge(
            tournament.budget_of(problem), standings, {0: (trial, score)}, None
        )
        kept = [rows if each.earlier is None else kept[each.earlier] for each in winners]
        if standings.done or standings.trials >= most or stopped():
            return kept[0] if kept else rows
        (trial,) = tournament.choose_trials(problem, standings, 1)
