"""Nesterov's momentum, with the exchanges as its steps. It needs no state on the owners."""

from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp import libraries
from elastic_cp.model.block import Array

GROWTH = (1 / 4, 64)
"""The least and the most that is carried on. An entry that comes back from near zero has far to go."""

Extrapolation = Callable[[Array, Array, float], Array]
"""Carries rows on by a part of the way that led to them from earlier ones."""


class Momentum:
    def __init__(
        self, stride: float = 1.0, before: Sequence[Array] = (), started: Sequence[Array] = ()
    ) -> None:
        self.stride = stride
        """How many plain steps the latest one is worth, along a direction in which the fit creeps."""
        self._before, self._started = before, started
        self._may_repeat = False

    def state(self) -> tuple[float, list[Array], list[Array]]:
        return self.stride, list(self._before), list(self._started)

    def take_over(self, earlier: "Momentum") -> None:
        """From the block's last replica, whose epoch may have ended in the very period that comes next."""
        self.stride, self._before, self._started = earlier.stride, earlier._before, earlier._started
        self._may_repeat = bool(self._before)

    def ahead_of(
        self, center: Sequence[Array], part: float, ways: Sequence[Extrapolation | None], onward: float = 0.0
    ) -> list[Array]:
        """Where a period starts: beyond the center by `part` of its latest move, and by `onward` of the step
        from the latest start, which only positive rows take. A mode without a way starts at the center.
        """
        before, ahead = self._before, list(center)
        may_repeat, self._may_repeat = self._may_repeat, False
        moving = [mode for mode, way in enumerate(ways if before else ()) if way and len(before[mode])]
        if may_repeat and all(np.array_equal(center[mode], before[mode]) for mode in moving):
            return [self._started[mode] if mode in moving else rows for mode, rows in enumerate(center)]
        for mode in moving:
            if onward:
                started = self._started[mode]
                ahead[mode] = extrapolate_positive(center[mode], before[mode], part, started, onward)
            elif part and (way := ways[mode]):
                ahead[mode] = way(center[mode], before[mode], part)
        self.stride = 1 + onward + part * self.stride if before else 1.0
        self._before, self._started = _kept(center, ways), _kept(ahead, ways)
        return ahead


def _kept(factors: Sequence[Array], ways: Sequence[Extrapolation | None]) -> list[Array]:
    return [rows if way else rows[:0].copy() for rows, way in zip(factors, ways, strict=True)]


def extrapolate_positive(
    rows: Array, before: Array, part: float, started: Array | None = None, onward: float = 0.0
) -> Array:
    """By the entries' ratios, since a multiplicative step cannot bring back a zero."""
    given = [np.asarray(each, np.float32) for each in (rows, before, before if started is None else started)]
    assert given[0].shape == given[1].shape == given[2].shape
    ahead, terms = np.empty(rows.shape, np.float32), np.array([part, onward, *GROWTH], np.float32)
    libraries.call(libraries.load("model", "momentum"), "momentum_carry", ahead, *given, ahead.size, terms)
    return ahead
