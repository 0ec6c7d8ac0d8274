"""Not used: it gained 0.01% of fit on transit tensors, and diverged on overlapping patterns.

See journal/late-blocks.md. A replica passed its start through `Lead.of` after the momentum. `Plan.origins`
held, by turn, the part of the work whose late blocks' proposals came from that center.

Lets the blocks that are in time make up for the way that the late ones have not come.

A late block's proposal stands while the center moves on, and would hold it near where it was. So the others
start as far ahead of the center as the late ones, by their weight, are behind. The mean of all starts is then
the center, as in a synchronous step. At rest nobody is behind, so the fit ends where that step does.
"""

from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan
from elastic_cp.model.training.momentum import Extrapolation

MADE_UP = 0.8
"""The rest still holds the center in any direction that only the late blocks know of."""


class Lead:
    def __init__(self, slice_place: int | None) -> None:
        """`slice_place` is that of the private rows among the factors."""
        self._private = slice_place
        self._centers: dict[int, list[Array]] = {}
        """By turn."""

    def of(
        self,
        plan: Plan,
        center: Sequence[Array],
        start: Sequence[Array],
        ways: Sequence[Extrapolation | None],
    ) -> list[Array]:
        """Where a period starts that would otherwise start at `start`."""
        known = self._centers
        known[plan.turn] = [rows[:0].copy() if n == self._private else rows for n, rows in enumerate(center)]
        origins = [(min(known, key=lambda own: abs(own - turn)), part) for turn, part in plan.origins.items()]
        wanted = [*sorted(known)[-1 if plan.barrier else -2 :], *(turn for turn, _ in origins)]
        self._centers = {turn: known[turn] for turn in wanted}
        ahead, late = list(start), sum(plan.origins.values())
        for n, way in enumerate(ways):
            if late and way and n != self._private:
                behind = np.sum(
                    [known[turn][n] * np.float32(part / late) for turn, part in origins if part], axis=0
                )
                ahead[n] = way(start[n], behind, MADE_UP * late / (1 - late))
        return ahead
