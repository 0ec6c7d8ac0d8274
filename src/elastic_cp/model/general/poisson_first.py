"""A replica that explores with the Poisson kernel, and then trains on its own loss."""

from collections.abc import Callable

from msgspec.structs import replace

from elastic_cp.model.block import Array, Block
from elastic_cp.model.exchange import Plan, Proposal, Report
from elastic_cp.model.general.replica import GeneralReplica
from elastic_cp.model.general.units import in_unit, poisson_scale, scaled
from elastic_cp.model.poisson import PoissonReplica
from elastic_cp.model.problem import Problem


class PoissonFirstReplica(GeneralReplica):
    """The losses for sparse, non-negative data weigh cells differently, and have much the same components."""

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
            self._poisson = self._make_poisson()
        scales = [poisson_scale(self._problem, mode) for mode in range(len(factors))]
        factors = [rows if s == 1 else scaled(rows, 1 / s) for rows, s in zip(factors, scales, strict=True)]
        return self._poisson.train(plan, factors, stopped)

    def _make_poisson(self) -> PoissonReplica:
        """It works in the data's unit, since its slices' rows alone could not hold every magnitude."""
        block, unit = self._block, self._unit
        if unit != 1:
            block = replace(block, values=scaled(block.values, 1 / unit))
        margins = [margin / unit for margin in self._margins]
        return PoissonReplica(in_unit(self._problem), self._index, block, margins)
