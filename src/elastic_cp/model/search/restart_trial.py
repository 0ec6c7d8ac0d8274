"""A trial for the log links, and for signed losses on given cells alone: a short fit from a start of its own.

At a low rank some starts lead to a poor optimum, which a few passes over a few slices show. On some tensors
most do, and a start that is pruned back from a higher rank does not. On others pruning loses more than a
short fit regains, so trials of both kinds compete. All train on the same slices, so their losses compare.
On a sparse tensor a random start takes tens of passes to find the patterns that a Poisson trial finds at
once, so every trial begins from one instead.

A trial that is stopped drops the pass under way and is not estimated, since either can take many seconds.
"""

import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, run_of_slices
from elastic_cp.model.exchange import Plan
from elastic_cp.model.losses import loss_named
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.model.search import removal_costs
from elastic_cp.model.search.annealed_trial import AnnealingSearcher
from elastic_cp.model.search.samples import SLICES_PER_COMPONENT, Sample, wanted_entries
from elastic_cp.model.search.tournament import DECLINED, Trial
from elastic_cp.model.solvers.arithmetic import moment
from elastic_cp.model.solvers.cells import MOST_RANK
from elastic_cp.model.solvers.chunks import other_sizes, slices_holding
from elastic_cp.model.solvers.steps import are_listed, pools_whole_slices
from elastic_cp.model.training.center import initial_rows
from elastic_cp.model.training.general import GeneralReplica

ENTRIES = (15, 50_000, 1_000_000)
"""As in `samples.py`."""
STEPS = (1, 1, 1, 1, 1, 1 / 2, 1 / 4, 1 / 8)
MOMENTUM, EXACT_MOMENTUM = 0.5, 0.85
SPARE = 6
"""Components beyond the rank, in a start that is to be pruned."""
WIDE_FITS = 2
"""Of that start. After one, the pooled steps have often not yet found the weaker patterns."""
GENERATIONS = 2
"""Later ones would have nothing to learn from the earlier, so their trials pass."""
FLOOR = 0.05
"""Of a Poisson pattern's mean entry. Its logarithm is taken to level off below that."""
GIVEN_RIDGE = 0.1
"""Times the share of the cells that are given. Without it a trial learns them by heart, and no pattern."""
GIVEN_ENTRIES, GIVEN_STEPS = (100, 250_000, 1_000_000), (1,) * 20 + STEPS
"""Signed patterns in few cells emerge late, and only in a large sample."""
UNESTIMATED = -1e200
"""Over its whole passes, the score of a stopped trial: below any gain, and the higher the further it came."""


class _Stopped(Exception):
    pass


class RestartingSearcher:
    def __init__(self, problem: Problem, training: Sample, common: Sample, margins: list[Array]) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        # Few components are all spent on the margins.
        is_sparse = not (problem.settings.only_given or are_listed(problem.shape, problem.totals.nnz))
        self._follows_poisson = is_sparse and problem.settings.rank > len(problem.shape)
        validation = common.block
        is_completion = problem.settings.only_given and loss_named(problem.settings.loss).signed
        self._steps: tuple[float, ...] = GIVEN_STEPS if is_completion else STEPS
        sizes = GIVEN_ENTRIES if is_completion else ENTRIES
        entries = wanted_entries(sum(other_sizes(validation)), problem.settings.rank, *sizes)
        count = max(slices_holding(validation, 0, entries), SLICES_PER_COMPONENT * problem.settings.rank)
        self._block = block = run_of_slices(validation, 0, min(count, len(validation.starts) - 1))
        values, lengths = np.abs(block.values, dtype=np.float64), np.diff(block.starts)
        total = float(values.sum())
        self._momentum = EXACT_MOMENTUM if pools_whole_slices(problem) else MOMENTUM
        if is_completion:
            ridge = problem.settings.ridge or GIVEN_RIDGE * problem.totals.nnz / math.prod(problem.shape)
            problem = replace(problem, settings=replace(problem.settings, ridge=ridge))
        self._problem = replace(
            problem,
            settings=replace(problem.settings, method="elastic", period=None, batch=None, pull=None),
            shape=block.sizes,
            grid=(1,) * len(block.sizes),
            totals=Totals(len(values), total, total, float(values @ values), float(values.max(initial=0))),
        )
        self._margins: list[Array] = [margin * (total / problem.totals.absolute) for margin in margins]
        slices = np.repeat(np.arange(len(lengths)), lengths)
        self._margins.insert(block.slice_mode, np.bincount(slices, values, len(lengths)))

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """The gain over the null model, and the rows. Only a trial without heat starts from its parent."""
        if parent and trial.generation >= (1 if self._follows_poisson else GENERATIONS):
            return -math.inf, parent
        random = np.random.default_rng(trial.seed)
        head_start = 0
        if trial.heat and self._follows_poisson and not stopped():
            factors, head_start = self._first_rows(self._problem, self._of_poisson(trial, stopped), random), 1
        elif trial.heat and trial.grouped:
            factors = self._pruned_start(random, stopped)
        else:
            factors = self._first_rows(self._problem, None if trial.heat else parent, random)
        gain, factors = self._fitted(self._problem, factors, stopped, head_start)
        if not trial.heat and -math.inf < gain <= UNESTIMATED / len(self._steps):
            gain = DECLINED  # Nothing has then been shown to beat the earlier result.
        del factors[self._block.slice_mode]
        return gain, [rows / (np.linalg.norm(rows, axis=0) + np.float32(1e-30)) for rows in factors]

    def _of_poisson(self, trial: Trial, stopped: Callable[[], bool]) -> list[Array]:
        """Shared rows: a component for each slice's level, and one that is large where each pattern is."""
        problem, own = self._problem, self._block.slice_mode
        problem = replace(
            problem,
            settings=replace(problem.settings, loss="poisson", rank=problem.settings.rank - 1, ridge=0.0),
            epsilon=loss_named("poisson").epsilon_for(problem.shape, problem.totals),
        )
        sample = Sample(self._block, np.ones(self._block.sizes[own], np.float32))
        searcher = AnnealingSearcher(problem, sample, sample, self._margins[:own] + self._margins[own + 1 :])
        shared = [
            np.column_stack([np.ones(len(rows)), np.log1p(rows * (len(rows) / FLOOR))])
            for rows in searcher.run(trial, None, stopped)[1]
        ]
        return [(rows / (np.linalg.norm(rows, axis=0) + 1e-30)).astype(np.float32) for rows in shared]

    def _pruned_start(self, random: np.random.Generator, stopped: Callable[[], bool]) -> list[Array]:
        settings = self._problem.settings
        wide = replace(self._problem, settings=replace(settings, rank=min(settings.rank + SPARE, MOST_RANK)))
        factors = self._first_rows(wide, None, random)
        for _ in range(WIDE_FITS):
            gain, factors = self._fitted(wide, factors, stopped)
        if not math.isfinite(gain) or stopped():
            return self._first_rows(self._problem, None, random)
        # The loss's curvature is the rate, which is about the product of the margins.
        grams = [moment(rows, margin) for rows, margin in zip(factors, self._margins, strict=True)]
        pairs = zip(factors, removal_costs.mixtures_down_to(grams, settings.rank), strict=True)
        return [rows @ mixture.astype(np.float32) for rows, mixture in pairs]

    def _fitted(
        self, problem: Problem, factors: list[Array], stopped: Callable[[], bool], head_start: int = 0
    ) -> tuple[float, list[Array]]:
        """`head_start` is the passes that the first rows count for."""

        def check() -> None:
            if stopped():
                raise _Stopped

        replica = GeneralReplica(problem, 0, self._block, self._margins, check)
        for passes, step in enumerate(self._steps):
            plan = Plan(
                step=step,
                momentum=self._momentum * (passes > 1),
                progress_estimate=passes + 1 == len(self._steps),
            )
            try:
                check()
                proposals, report = replica.train(plan, factors, bool)
            except _Stopped:
                return UNESTIMATED / (passes + head_start) if passes + head_start else DECLINED, factors
            if not report.finite:
                return -math.inf, factors
            factors = [
                rows if new is None else new.rows for rows, new in zip(factors, proposals, strict=True)
            ]
        assert report.progress_estimate is not None
        return report.progress_estimate.null - report.progress_estimate.loss, factors

    def _first_rows(
        self, problem: Problem, shared: list[Array] | None, random: np.random.Generator
    ) -> list[Array]:
        problem, earlier, factors = replace(problem, warm=shared is not None), iter(shared or ()), []
        for mode, margins in enumerate(self._margins):
            given = None if mode == problem.slice_mode else next(earlier, None)
            hashes = random.integers(0, 2**64, len(margins), np.uint64)
            factors.append(initial_rows(problem, mode, margins, hashes, given))
        return factors
