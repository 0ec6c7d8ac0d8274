"""Gets a Poisson fit off any saddle that it rests at: passes of `sync` with momentum, until nothing drifts.

At a saddle the loss can be flat for a hundred passes, while one component creeps toward another's pattern.
Momentum multiplies the speed of that creep, so that it shows in the components' counts, and soon ends.
A way out may also begin with entries that are nearly zero, and take as long to show. A blur lifts those.
"""

from collections import deque
from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from elastic_cp.model.block import Array
from elastic_cp.model.exchange import Plan, Report

MOMENTUM = 0.97
LEAST_KEPT = 0.5
"""The part of an entry that momentum leaves at least, since EM cannot raise one from zero."""
BLUR = 0.005
"""A pass starts with this part of every row shared evenly among the components."""
PLAIN_PASSES = 3
"""At the end of a fit, without momentum or blur."""
WINDOW = 10
GATHERING_PASSES = 30
"""A recovery loses the momentum, and so many passes build it up again."""
AMPLE_PASSES = 200
"""After so many in all, a fit need not gather momentum again. Frequent failures would never let it."""
STILL = 0.004
"""The widest range of a component's count over the window, as a part of that count."""
DOUBLING_PASSES = 80
"""That range doubles so often, since at a rank above the data's own, components trade counts for ever."""
LIGHT = 0.01
"""Of the mean count. A lighter component's changes are measured against this."""


class MomentumSettling:
    """The controller's side."""

    def __init__(self, training: Plan, earlier_passes: int, ends_fit: bool) -> None:
        momentum = MOMENTUM * training.caution
        self.plan = Plan(barrier=True, as_sync=True, momentum=momentum, sample=training.sample)
        self.settled = False
        self._passes, self._plain_passes = earlier_passes, PLAIN_PASSES if ends_fit else 0
        gathering = min(earlier_passes, GATHERING_PASSES) if earlier_passes < AMPLE_PASSES else 0
        self._earliest_end = earlier_passes + max(WINDOW, gathering)
        self._masses: deque[Array] = deque(maxlen=WINDOW + 1)

    @property
    def done(self) -> bool:
        return self.settled and not self._plain_passes

    def record(self, reports: Mapping[int, Report]) -> None:
        if self.settled:
            self._plain_passes -= 1
            return
        self._passes += 1
        self._masses.append(np.sum([r.mass[1] for r in reports.values() if r.mass is not None], axis=0))
        masses = np.array(self._masses)
        allowed = STILL * 2 ** (self._passes / DOUBLING_PASSES) * (masses[-1] + LIGHT * masses.mean())
        self.settled = self._passes > self._earliest_end and bool(np.all(np.ptp(masses, axis=0) <= allowed))
        if self.settled:
            self.plan = replace(self.plan, momentum=0.0)


def extrapolated(rows: Array, previous: Array, momentum: float) -> Array:
    """The worker's side: the rows to start a pass from."""
    ahead: Array = rows - previous
    ahead *= np.float32(momentum)
    np.maximum(ahead, rows * np.float32(LEAST_KEPT - 1), out=ahead)
    ahead += rows
    even = np.einsum("ir->i", ahead) * np.float32(BLUR / ahead.shape[1])
    ahead *= np.float32(1 - BLUR)
    ahead += even[:, None]
    return ahead
