"""How far Huber's loss is smoothed in each slice, for the steps alone.

A step moves a cell by about the threshold, so it cannot fit values that are far above it. Each slice
therefore begins with a threshold of its own values' size, which falls at each plateau until it is the user's.
That is Madsen and Nielsen's continuation ("A finite smoothing algorithm for linear l1 estimation", 1993).

A slice's loss is divided by as much as its threshold is raised. So no cell ever pulls harder than under the
user's loss, and nothing has to tell a slice of outliers from one in a large unit.
"""

import math
from collections.abc import Sequence

import numpy as np

from elastic_cp.model.block import Array, Block
from elastic_cp.model.solvers.arithmetic import column_sums
from elastic_cp.model.solvers.cells import padded
from elastic_cp.model.solvers.chunks import Chunk, Chunker

QUANTILE = 1 / 4
"""A slice's size is this quantile of its magnitudes, which outliers move only if they are most of it. Where
cells are listed it is divided by this, so that the first steps are smooth enough to leave a poor start."""
NEAR = 8
"""Where zeros are sampled, a size below so many thresholds is within the steps' reach, and raises nothing.
Among values that are mostly below it, a slice is raised only from its square on."""
MOST_LISTED = 4096
"""Thresholds. Beyond that, taking the large cells from the closed form cancels too much for float32."""
POWER = {False: 2, True: 1}
"""Of the controller's step, which is halved at a plateau: by whether zeros are sampled."""
REFIT_FALL = 0.6
"""Of the thresholds in a round of a refit, which has to come all the way down by itself."""


class Thresholds:
    def __init__(self, own: float, block: Block, unit: float, sampled: bool) -> None:
        """`own` is the user's threshold, for values divided by `unit`. `sampled` is said of the zeros."""
        self._least, self._slices = own * (1 if sampled else QUANTILE), len(block.starts) - 1
        largest = max(float(block.values.max(initial=0)), -float(block.values.min(initial=0)))
        self._are_large = own * NEAR <= 1
        """Said of the typical value, which is the unit."""
        self._near, self._power = (NEAR if self._are_large else NEAR**2) if sampled else 1, POWER[sampled]
        self._is_moderate = not self._are_large and largest / unit < MOST_LISTED * own
        self._largest = largest / unit / self._least
        """Of the slices' sizes, in thresholds. Until they are measured, that of the values."""
        self._doublings = np.zeros(self._slices, np.uint8)
        """Each slice's size is the user's threshold, doubled so often."""
        self._chunker = Chunker(block, int(math.log2(max(self._largest, 1))) + 1, unit, listed=False)
        self._step = self._part = 1.0
        self._is_stale, self._is_measured = True, False

    @property
    def are_raised(self) -> bool:
        return self._part * self._largest > 1

    @property
    def allow_listing(self) -> bool:
        """Until the sizes are measured, one large value is enough for `are_raised`."""
        return self._is_moderate and not (self.are_raised and self._is_measured)

    @property
    def rounds_left(self) -> int:
        return math.ceil(-math.log(max(self._part * self._largest, 1), REFIT_FALL))

    def set_step(self, step: float) -> None:
        self._is_stale |= step != self._step
        self._step, self._part = step, step**self._power

    def end_round(self) -> None:
        self._part *= REFIT_FALL

    def weights(self, chunk: Chunk) -> Array:
        """The user's threshold over each slice's."""
        doublings = self._doublings[chunk.first : chunk.first + len(chunk.nonzeros.starts) - 1]
        return np.asarray(1 / np.maximum(self._part * np.exp2(doublings, dtype=np.float64), 1), np.float32)

    def measure(self, others: Sequence[Array]) -> None:
        """Finds the slices' sizes, to a factor of two, once for each step.

        A value counts as much as the other modes' rows let it decide the slice's row. Where some labels are
        in a large unit, it is their values that the steps must be able to reach.
        """
        if not (self._is_stale and self.are_raised):
            return
        self._is_measured = True
        leverages = [
            padded(np.square(rows) @ (1 / (column_sums(rows * rows) + 1e-30))[:, None]) for rows in others
        ]
        for run, chunk in self._chunker.chunks(self._slices):
            cells, count = chunk.nonzeros, run.stop - run.start
            says = cells.predict(np.ones((count, 1), np.float32), leverages)
            sizes = np.log2(np.maximum(np.abs(chunk.x) / self._least, 1)).astype(np.int64)
            width = int(sizes.max(initial=0)) + 1
            places = np.repeat(np.arange(count) * width, np.diff(cells.starts)) + sizes
            below = np.bincount(places, says, count * width).reshape(count, width).cumsum(axis=1)
            doublings = (below < QUANTILE * below[:, -1:]).sum(axis=1)
            self._doublings[run] = np.where(doublings < math.log2(self._near), 0, doublings)
        self._largest, self._is_stale = 2.0 ** int(self._doublings.max(initial=0)), False
