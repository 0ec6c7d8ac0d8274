"""A replica that explores with the Poisson kernel, and then trains on its own loss."""

from collections.abc import Callable

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan, Proposal, Report
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.poisson import PoissonReplica
from elastic_cp.model.problem import Problem


class PoissonFirstReplica(GeneralReplica):
    """Small odds are Poisson rates, and large ones still have the same components."""

    def __init__(self, problem: Problem, index: int, block: Block, margins: list[Array]) -> None:
        super().__init__(problem, index, block, margins)
        self._poisson: PoissonReplica | None = None

    def train(
        self, plan: Plan, factors: list[Array], stopped: Callable[[], bool]
    ) -> tuple[list[Proposal | None], Report]:
        if not plan.as_poisson:
            self._poisson = None
            return super().train(plan, factors, stopped)
        if self._poisson is None:
            self._poisson = PoissonReplica(self._problem, self._index, self._block, self._margins)
        return self._poisson.train(plan, factors, stopped)
