"""Nesterov's momentum, with the exchanges as its steps. It needs no state on the owners."""

from elastic_cp.model.block import Array
from elastic_cp.model.general.cells import aligned
from elastic_cp.model.general.steps import Steps


class Momentum:
    def __init__(self, private: bool) -> None:
        """Private rows of the slice mode are fitted afresh, and have no momentum."""
        self.periods = 0
        """That it has built up over. Lowering this drops some or all of it."""
        self._private = private
        self._last_center: list[Array] = []

    def ahead_of(self, center: list[Array], steps: Steps, caution: float) -> list[Array]:
        """Where a period starts. The slice mode's rows come first."""
        before = self._last_center
        self._last_center = [center[0][:0], *center[1:]] if self._private else center
        self.periods += 1
        part = min(steps.momentum * caution, (self.periods - 2) / (self.periods + 2))
        if part <= 0:
            return center
        ahead = [
            steps.extrapolate(now, then, part) if len(then) else now
            for now, then in zip(center, before, strict=True)
        ]
        return [ahead[0], *map(aligned, ahead[1:])]
