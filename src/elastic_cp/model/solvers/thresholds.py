"""The thresholds that Huber's steps work with.

A step moves a cell by about the threshold, so it cannot fit values that are far above it. The steps therefore
begin with a threshold of the values' own size, and lower it at each plateau until it is the user's. That is
Madsen and Nielsen's continuation ("A finite smoothing algorithm for linear l1 estimation", 1993).
"""

import math

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.losses import Huber

SAMPLED_VALUES = 1 << 16
LEAST_ENTRIES = 12
"""The values' size is their median, or what so many entries of one slice all exceed, since it may be in a
unit of its own. Outliers must move neither, or the first steps would be least squares and follow them."""
STRAY = 30
"""A value that is so many times its slice's median is an outlier."""
NEAR = 4
"""Values within this factor are of one size."""
POWER = 2
"""Of the controller's step, which is halved at a plateau."""
REFIT_FALL = 0.6
"""Of the threshold in a round of a refit, which has to come all the way down by itself."""


class Thresholds:
    def __init__(self, own: Huber, block: Block, unit: float) -> None:
        """`own` is the user's loss, for values that have been divided by `unit`."""
        self.own, self._first = own, _size(block) / unit
        self._present = self._first

    @property
    def loss(self) -> Huber:
        return Huber(self._present) if self._present > self.own.parameter else self.own

    @property
    def rounds_left(self) -> int:
        return math.ceil(math.log(self.own.parameter / self.loss.parameter, REFIT_FALL))

    def set_step(self, step: float) -> None:
        self._present = self._first * step**POWER

    def end_round(self) -> None:
        self._present *= REFIT_FALL


def _size(block: Block) -> float:
    if not len(block.values):
        return 0.0
    some = np.abs(block.values[:: len(block.values) // SAMPLED_VALUES + 1], dtype=np.float64)
    lengths = np.diff(block.starts)
    firsts, lengths = block.starts[:-1][lengths >= LEAST_ENTRIES], lengths[lengths >= LEAST_ENTRIES]
    spread = firsts[:, None] + lengths[:, None] * np.arange(LEAST_ENTRIES) // LEAST_ENTRIES
    sizes = _sizes_of_slices(np.abs(block.values[spread], dtype=np.float64))
    return float(max(np.median(some), sizes.max(initial=0)))


def _sizes_of_slices(samples: Array) -> Array:
    """The rows' least values, except sizes that more slices reach by an outlier than throughout."""
    least, largest = np.sort(samples.min(axis=1)), samples.max(axis=1)
    strays = np.sort(largest[largest > STRAY * np.median(samples, axis=1)])
    by_outlier = len(strays) - np.searchsorted(strays, least / NEAR)
    throughout = len(least) - np.searchsorted(least, least)
    return np.asarray(least[by_outlier <= throughout])
