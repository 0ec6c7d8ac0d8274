"""Nesterov's momentum, with the exchanges as its steps. It needs no state on the owners."""

from collections.abc import Callable, Sequence

import numpy as np

from elastic_cp.model.block import Array

Extrapolation = Callable[[Array, Array, float], Array]
"""Carries rows on by a part of the way that led to them from earlier ones."""


class Momentum:
    def __init__(self) -> None:
        self.stride = 1.0
        """How many plain steps the latest one is worth, along a direction in which the fit creeps."""
        self._before: Sequence[Array] = ()

    def ahead_of(
        self, center: Sequence[Array], part: float, ways: Sequence[Extrapolation | None]
    ) -> list[Array]:
        """Where a period starts. A mode without a way starts at the center."""
        before, self._before = (
            self._before,
            [rows if way else rows[:0].copy() for rows, way in zip(center, ways, strict=True)],
        )
        if not (part and before):
            self.stride = 1.0
            return list(center)
        self.stride = 1 + part * self.stride
        return [
            way(rows, earlier, part) if way and len(earlier) else rows
            for rows, earlier, way in zip(center, before, ways, strict=True)
        ]


def extrapolate_positive(rows: Array, before: Array, part: float) -> Array:
    """By the entries' ratios, since a multiplicative step cannot bring back a zero."""
    growth = before + np.float32(1e-30)
    np.clip(np.divide(rows, growth, out=growth), 1 / 4, 4, out=growth)
    growth **= np.float32(part)
    growth *= rows
    return growth
