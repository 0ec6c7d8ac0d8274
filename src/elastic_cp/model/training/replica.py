"""What a worker runs on its block."""

from collections.abc import Callable
from typing import Protocol

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Counts, Plan, Proposal, Report, Score
from elastic_cp.model.losses import loss_of
from elastic_cp.model.problem import Problem
from elastic_cp.model.training.assign_replica import AssigningReplica
from elastic_cp.model.training.general import GeneralReplica
from elastic_cp.model.training.momentum import Momentum
from elastic_cp.model.training.poisson import PoissonReplica


class Replica(Protocol):
    """Lives on one block, for one epoch or more. It may keep state, but works when made afresh.

    `factors` holds, for each mode, the center's rows of the block's layer. They are read-only.
    """

    momentum: Momentum

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        """Runs one period, and returns a proposal for each mode (None leaves the mode alone).

        Runs in a thread, and returns soon after `stopped()` turns true.
        """

    def score(self, factors: list[Array]) -> Score:
        """The block's term of the loss, without the ridge penalty. May run while `train` does."""


class CountingReplica(Replica, Protocol):
    """Of a fit whose center is the sum of the blocks' counts."""

    counts: Counts
    """Those that the center holds for the block once the latest proposal is applied. A new replica can be
    given a lost one's, and replaces them by a whole pass. The arrays are replaced, and never written."""

    def begin_from(self, own: Array) -> None:
        """Before the first period: better private rows than the center's, which become the replica's."""


def make_replica(problem: Problem, index: int, block: Block, margins: list[Array]) -> Replica:
    """The replica of block `index`. `margins`: each row's sum of magnitudes over the whole tensor."""
    if problem.assigning:
        return AssigningReplica(problem, block)
    kind = PoissonReplica if loss_of(problem).by_counts else GeneralReplica
    return kind(problem, index, block, margins)


def refit_private(
    problem: Problem, replica: Replica, factors: list[Array], stopped: Callable[[], bool]
) -> Array:
    """A block's private slices fitted to the shared rows, from wherever they stand."""
    proposals, _ = replica.train(Plan(refit=True, progress_estimate=False), factors, stopped)
    proposal = proposals[problem.slice_mode]
    return proposal.rows if proposal else factors[problem.slice_mode]
