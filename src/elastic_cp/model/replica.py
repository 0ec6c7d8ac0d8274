"""What a worker runs on its block."""

import functools
from collections.abc import Callable
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan, Proposal, Report, Score
from elastic_cp.model.general.poisson_first import PoissonFirstReplica
from elastic_cp.model.general.redrawing import RedrawingReplica
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.general.settling import SettlingReplica
from elastic_cp.model.groups import Groups
from elastic_cp.model.losses import loss_named
from elastic_cp.model.pieces import PiecewiseReplica, needs_pieces
from elastic_cp.model.poisson import PoissonReplica
from elastic_cp.model.prediction.assigning import AssigningReplica
from elastic_cp.model.problem import Problem
from elastic_cp.model.stages import is_checked, redraws, settles, starts_as_poisson


class Replica(Protocol):
    """Lives for one epoch on one block. It may keep state, but works when made afresh from a version.

    `factors` holds, for each mode, the center's rows of the block's layer. They are read-only.
    """

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        """Runs one period, and returns a proposal for each mode (None leaves the mode alone).

        Runs in a thread, and returns soon after `stopped()` turns true.
        """

    def score(self, factors: list[Array]) -> Score:
        """The block's term of the loss, without the ridge penalty. May run while `train` does."""


class WithSyncSteps:
    """A replica that can also take the synchronous passes of the stages Settle and Check."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        self._own = _replica_for_loss(problem, index, block, margins)
        as_sync = replace(problem, settings=problem.settings.as_sync)
        kind = SettlingReplica if loss_named(problem.settings.loss).quadratic else _replica_for_loss
        self._sync = functools.cache(lambda: kind(as_sync, index, block, margins))
        self._groups = functools.cache(lambda: Groups(problem, index, block, margins))
        self._private_mode = block.slice_mode if problem.has_private_slices else None
        self._marked: list[Array] = []

    def score(self, factors: list[Array]) -> Score:
        return self._own.score(factors)

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        if not plan.as_sync:
            return self._own.train(plan, factors, stopped)
        if plan.undo:
            return [Proposal(rows, np.ones(1)) for rows in self._marked], Report()
        if plan.mark:
            self._marked = factors
        proposals, report = self._sync().train(plan, factors, stopped)
        if report.explained is None and report.finite and report.entries:
            # The center's private rows were fitted to other shared rows than its own.
            refitted = [
                proposal.rows if proposal and mode == self._private_mode else rows
                for mode, (rows, proposal) in enumerate(zip(factors, proposals, strict=True))
            ]
            report = replace(report, explained=self._groups().at_nonzeros(refitted))
        return proposals, report


def make_replica(problem: Problem, index: int, block: Block, margins: list[Array]) -> Replica:
    """The replica of block `index`. `margins`: each row's sum of magnitudes over the whole tensor."""
    if problem.assigning:
        return AssigningReplica(problem, block)
    settings = problem.settings
    # The Poisson replica settles by itself, since only it knows the rows of a sample.
    if is_checked(problem) or (not settings.is_poisson and settles(problem)):
        return WithSyncSteps(problem, index, block, margins)
    return _replica_for_loss(problem, index, block, margins)


def refit_private(
    problem: Problem, replica: Replica, factors: list[Array], stopped: Callable[[], bool]
) -> Array:
    """A block's private slices fitted to the shared rows, from wherever they stand."""
    proposals, _ = replica.train(Plan(refit=True, probe=False), factors, stopped)
    proposal = proposals[problem.slice_mode]
    return proposal.rows if proposal else factors[problem.slice_mode]


def _replica_for_loss(problem: Problem, index: int, block: Block, margins: list[Array]) -> Replica:
    if problem.settings.is_poisson:
        kind = PiecewiseReplica if needs_pieces(problem, block) else PoissonReplica
        return kind(problem, index, block, margins)
    if starts_as_poisson(problem):
        return PoissonFirstReplica(problem, index, block, margins)
    if redraws(problem):
        return RedrawingReplica(problem, index, block, margins)
    return GeneralReplica(problem, index, block, margins)
