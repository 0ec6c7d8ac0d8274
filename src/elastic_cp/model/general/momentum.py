"""Nesterov's momentum, with the exchanges as its steps. It needs no state on the owners."""

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan
from elastic_cp.model.general.cells import aligned
from elastic_cp.model.general.steps import Steps


class Momentum:
    def __init__(self, private: bool) -> None:
        self.periods = 0
        """That it has built up over. Lowering this drops some or all of it."""
        self._private = private
        self._last_center: list[Array] = []

    def ahead_of(self, center: list[Array], steps: Steps, plan: Plan) -> list[Array]:
        """Where a period starts. The slice mode's rows come first."""
        before, self._last_center = self._last_center, list(center)
        if self._private and plan.step > steps.fine_step:
            self.drop_slices()
        self.periods += 1
        part = min(steps.momentum * plan.caution, (self.periods - 2) / (self.periods + 2))
        if part <= 0:
            return center
        rows = steps.extrapolate_slices(center[0], before[0], part) if len(before[0]) else center[0]
        pairs = zip(center[1:], before[1:], strict=True)
        return [rows, *(aligned(steps.extrapolate(now, then, part)) for now, then in pairs)]

    def drop_slices(self) -> None:
        """The next period starts from the slice mode's rows as they are."""
        self._last_center[0] = self._last_center[0][:0].copy()
