"""A trial for the other losses: draw afresh the components that can best be spared, and train alone.

Least squares leads a random component to a strong pattern in what the others leave unexplained. A component
first hands its part over to the others (`sparing.py`). The gap that it left would otherwise be the strongest
pattern, and it would fall straight back.
"""

import math
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem, Totals
from elastic_cp.model.search import sparing
from elastic_cp.model.search.tournament import Trial
from elastic_cp.model.training.center import initial_rows
from elastic_cp.model.training.general import GeneralReplica

RANK_PER_REDRAW = 8
REDRAWS = 3
"""In a trial, one after another."""
STEPS = (1, 1, 1, 1, 1 / 2, 1 / 4)
"""Of the passes after each."""
COOLING_STEPS = (1 / 4, 1 / 8, 1 / 8)
MOMENTUM = 0.5


class RedrawingSearcher:
    def __init__(self, problem: Problem, training: Block, validation: Block, margins: list[Array]) -> None:
        """`margins` are those of the modes other than the slice mode, over the whole tensor."""
        self._training, self._validation = (
            _Sample(problem, training, margins),
            _Sample(problem, validation, margins),
        )
        self._loss = loss_of(problem)

    def run(
        self, trial: Trial, parent: list[Array] | None, stopped: Callable[[], bool]
    ) -> tuple[float, list[Array]]:
        """The gain over the null model on the common sample, and the rows, as a result would hold them."""
        sample, random = self._training, np.random.default_rng(trial.seed)
        if trial.heat:
            factors = sample.first_rows(parent, random)
            if parent is None:
                factors = sample.train(factors, STEPS, stopped)
            for _ in range(REDRAWS if self._loss.signed else 0):
                factors = sample.train(self._redrawn(factors, random), STEPS, stopped)
            parent = self._normalised(sample.train(factors, COOLING_STEPS, stopped))
        assert parent is not None
        return self._validation.gain(parent, random), parent

    def _redrawn(self, factors: list[Array], random: np.random.Generator) -> list[Array]:
        """The slice mode's new columns are left to be solved for."""
        grams = [rows.T @ rows.astype(np.float64) for rows in factors]
        if not np.isfinite(grams).all():
            return factors
        count = int(random.integers(1, 2 * max(1, len(grams[0]) // RANK_PER_REDRAW), endpoint=True))
        _, members, mixtures = sparing.cheapest(grams, count)
        fresh = self._training.first_rows(None, random)
        factors = [rows.copy() for rows in factors]
        for mode, rows in enumerate(factors):
            for place, (spared, *heirs) in enumerate(members.tolist()):
                rows[:, heirs] = rows[:, (spared, *heirs)] @ mixtures[mode, place]
                rows[:, spared] = fresh[mode][:, spared]
        return factors

    def _normalised(self, factors: list[Array]) -> list[Array]:
        shared = [
            rows.astype(np.float64)
            for n, rows in enumerate(factors)
            if n != self._training.problem.slice_mode
        ]
        order = 1 if self._loss.nonnegative else 2
        return [(rows / (np.linalg.norm(rows, order, axis=0) + 1e-300)).astype(np.float32) for rows in shared]


class _Sample:
    """A sample as a problem of its own, with one block."""

    def __init__(self, whole: Problem, block: Block, margins: list[Array]) -> None:
        values = np.abs(block.values, dtype=np.float64)
        slices = np.repeat(np.arange(len(block.starts) - 1), np.diff(block.starts))
        absolute = float(values.sum())
        totals = Totals(
            len(values),
            float(block.values.sum(dtype=np.float64)),
            absolute,
            float(values @ values),
            float(values.max(initial=0)),
        )
        settings = replace(whole.settings, method="elastic", period=None, batch=None, pull=None)
        self.problem = replace(
            whole, settings=settings, shape=block.sizes, grid=(1,) * len(block.sizes), totals=totals
        )
        self._block = block
        self._margins: list[Array] = [margin * (absolute / whole.totals.absolute) for margin in margins]
        self._margins.insert(block.slice_mode, np.bincount(slices, values, len(block.starts) - 1))

    def first_rows(self, shared: list[Array] | None, random: np.random.Generator) -> list[Array]:
        """At random, or with the slice mode fitted to the given rows."""
        problem, earlier = replace(self.problem, warm=shared is not None), iter(shared or ())
        factors = []
        for mode, margins in enumerate(self._margins):
            given = None if mode == problem.slice_mode else next(earlier, None)
            factors.append(
                initial_rows(
                    problem, mode, margins, random.integers(0, 2**64, len(margins), np.uint64), given
                )
            )
        if shared is None:
            return factors
        return self._period(self._replica(), Plan(refit=True, gauge=False), factors, lambda: False)

    def train(
        self, factors: list[Array], steps: tuple[float, ...], stopped: Callable[[], bool]
    ) -> list[Array]:
        replica = self._replica()
        for count, step in enumerate(steps):
            plan = Plan(step=step, momentum=MOMENTUM * (count > 1), gauge=False)
            factors = factors if stopped() else self._period(replica, plan, factors, stopped)
        return factors

    def gain(self, shared: list[Array], random: np.random.Generator) -> float:
        if not all(np.isfinite(rows).any() for rows in shared):
            return -math.inf
        gauge = self._replica().gauge(self.first_rows(shared, random))
        return gauge.null - gauge.loss

    def _replica(self) -> GeneralReplica:
        return GeneralReplica(self.problem, 0, self._block, self._margins)

    @staticmethod
    def _period(
        replica: GeneralReplica, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> list[Array]:
        proposals, report = replica.train(plan, factors, stopped)
        moved = [rows if new is None else new.rows for rows, new in zip(factors, proposals, strict=True)]
        return moved if report.finite else factors
